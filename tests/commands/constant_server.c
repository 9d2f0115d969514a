// The floor of the gateway benchmark: a RESP server that makes the necessary system calls and nothing
// else. It parses no command, and answers each "key:" with the same 1,024 bytes, so it needs whole
// commands in each read, as a closed loop on loopback gives. Arguments: the port and the thread count.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

enum { VALUE_BYTES = 1024, REPLY_BYTES = VALUE_BYTES + 9, MAX_KEY_COUNT = 64, HEADER_BYTES = 16, MAX_THREAD_COUNT = 16 };

static int count_matches(const char *request, size_t length, const char *text) {
  int count = 0;
  for (const char *match = request; (match = memmem(match, request + length - match, text, strlen(text))); match++) count++;
  return count;
}

static void *serve_connections(void *poller) {
  char request[2048], buffer[HEADER_BYTES + MAX_KEY_COUNT * REPLY_BYTES + 1], *values = buffer + HEADER_BYTES;
  for (int index = 0; index < MAX_KEY_COUNT; index++) sprintf(values + index * REPLY_BYTES, "$%d\r\n%*d\r\n", VALUE_BYTES, VALUE_BYTES, 0);
  struct epoll_event events[256];
  for (;;) {
    int event_count = epoll_wait((intptr_t)poller, events, 256, -1);
    for (int index = 0; index < event_count; index++) {
      int socket = events[index].data.fd;
      ssize_t length = recv(socket, request, sizeof request, 0);
      if (length <= 0) {
        close(socket);
        continue;
      }
      for (int count = count_matches(request, length, "CONFIG"); count > 0; count--) send(socket, "*2\r\n$1\r\na\r\n$0\r\n\r\n", 17, MSG_NOSIGNAL);
      int key_count = count_matches(request, length, "key:") % MAX_KEY_COUNT;
      char header[HEADER_BYTES];
      int header_bytes = count_matches(request, length < 16 ? length : 16, "MGET") ? sprintf(header, "*%d\r\n", key_count) : 0;
      memcpy(values - header_bytes, header, header_bytes);
      send(socket, values - header_bytes, header_bytes + key_count * REPLY_BYTES, MSG_NOSIGNAL);
    }
  }
}

int main(int argument_count, char **arguments) {
  int enabled = 1, thread_count = argument_count == 3 ? atoi(arguments[2]) : 0, pollers[MAX_THREAD_COUNT];
  if (thread_count < 1 || thread_count > MAX_THREAD_COUNT) return 2;
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons(atoi(arguments[1])), {htonl(INADDR_LOOPBACK)}};
  setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
  if (bind(listener, (void *)&address, sizeof address) || listen(listener, 1024)) return 1;
  for (int index = 0; index < thread_count; index++) {
    pthread_t thread;
    pollers[index] = epoll_create1(0);
    pthread_create(&thread, NULL, serve_connections, (void *)(intptr_t)pollers[index]);
  }
  for (int index = 0;; index = (index + 1) % thread_count) {
    struct epoll_event event = {EPOLLIN, {.fd = accept(listener, NULL, NULL)}};
    epoll_ctl(pollers[index], EPOLL_CTL_ADD, event.data.fd, &event);
  }
}
