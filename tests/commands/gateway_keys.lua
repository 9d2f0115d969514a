-- The requests of wrk. Arguments: key_count batch_size. A batch_size of 1 sends GET.
local requests, index, thread_count = {}, 0, 0

function setup(thread)
  thread_count = thread_count + 1
  thread:set("seed", os.time() + 1000003 * thread_count)
end

function init(arguments)
  local key_count, batch_size = tonumber(arguments[1]), tonumber(arguments[2])
  math.randomseed(seed)
  for request_index = 1, 100000 / batch_size do
    local keys = {}
    for key_index = 1, batch_size do
      keys[key_index] = string.format("key:%012d", math.random(key_count) - 1)
    end
    requests[request_index] = batch_size == 1 and wrk.format("GET", "/v1/keys/" .. keys[1])
      or wrk.format("POST", "/v1/batch-get", nil, '{"keys":["' .. table.concat(keys, '","') .. '"]}')
  end
end

function request()
  index = index % #requests + 1
  return requests[index]
end
