# shellcheck shell=bash
# Installs system packages that the tests need.

# Installs Debian packages $2... unless command $1 is on PATH.
require_command() {
  local command_name=$1
  shift
  command -v "$command_name" >/dev/null || install_packages "$@"
}

require_model_checker() {
  require_command spin spin && require_command gcc gcc libc6-dev
}

require_linters() {
  require_command shellcheck shellcheck
  require_command flake8 flake8
  require_command mypy mypy
  require_npm_packages tools/eslint
  require_npm_packages clients/node
}

require_python_modules() {
  /usr/bin/python3 -c 'import psycopg, pytest, redis' 2>/dev/null ||
    install_packages python3-psycopg python3-pytest python3-redis
}

# Replaces this process with module $1 of the package tests/, on the Python that has Debian's modules.
exec_test_module() {
  require_python_modules
  PYTHONPATH=${project_directory:?}/tests exec /usr/bin/python3 -B -m "$@"
}

require_test_programs() {
  local entry
  # Each entry is COMMAND:PACKAGE.
  for entry in mvn:maven memcached:memcached openssl:openssl chromium:chromium curl:curl \
    redis-cli:redis-tools ip:iproute2 nft:nftables strace:strace patroni:patroni etcd:etcd-server \
    prometheus:prometheus; do
    PATH=$PATH:/usr/sbin require_command "${entry%:*}" "${entry#*:}"
  done
  compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || require_command initdb postgresql
  [[ -x /usr/sbin/pgbouncer ]] || require_command pgbouncer pgbouncer
  require_python_modules
  /usr/bin/python3 -c 'import etcd' 2>/dev/null || install_packages python3-etcd
  require_valkey
  require_python_client_environment
  require_minimum_redis_py
  require_npm_packages clients/node
  require_npm_packages fencecache-cli/src/test/redis-clients
  require_npm_packages tools/example-tests/src/test/recipes
}

# The peer benchmark would install it, but has no network in a test. Debian 12 has no package of it.
require_valkey() {
  local prefix=${project_directory:?}/.tools/valkey-server
  if command -v valkey-server >/dev/null || [[ -x $prefix/bin/valkey-server ]]; then
    return
  elif command -v micromamba >/dev/null; then
    micromamba create -q -y -p "$prefix" -c conda-forge valkey-server >&2
  else
    install_packages valkey-server
  fi
}

require_kubernetes() {
  local prefix=${project_directory:?}/.tools/kubernetes
  [[ -x $prefix/bin/kube-apiserver ]] ||
    micromamba create -q -y -p "$prefix" -c conda-forge kubernetes-server=1.34 kubernetes-client kubernetes-helm >&2
}

# Debian 12's Django is older than the Python package supports.
require_python_client_environment() {
  local prefix=${project_directory:?}/.tools/python-client
  if [[ -x $prefix/bin/pytest ]]; then
    return
  elif command -v micromamba >/dev/null; then
    micromamba create -q -y -p "$prefix" -c conda-forge python=3.12 django=5.2 redis-py psycopg pytest pip setuptools >&2
  else
    python3 -m venv "$prefix"
    "$prefix/bin/pip" install --quiet 'django==5.2.*' redis 'psycopg[binary]' 'setuptools>=77' pytest
  fi
}

# Installs the oldest redis-py that the Python package allows.
require_minimum_redis_py() {
  local version
  version=$(grep -oP 'redis>=\K[\d.]+' "${project_directory:?}/clients/python/pyproject.toml")
  local prefix=$project_directory/.tools/redis-py-$version
  if [[ -d $prefix/redis ]]; then
    return
  elif command -v micromamba >/dev/null; then
    micromamba create -q -y -p "$prefix" -c conda-forge --no-deps "redis-py=$version" >&2
  else
    "$project_directory/.tools/python-client/bin/pip" install --quiet --no-deps --target "$prefix" "redis==$version"
  fi
}

# Installs the dependencies of the package.json in the project's directory $1, if it has changed.
require_npm_packages() {
  local directory=${project_directory:?}/$1
  [[ $directory/node_modules -nt $directory/package.json ]] && return
  require_command npm npm
  npm install --silent --no-package-lock --prefix "$directory"
  touch "$directory/node_modules"
}

# Installs Debian packages, through sudo if necessary. Returns 1 if this user cannot.
install_packages() {
  local apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300)
  if ((EUID != 0)); then
    apt_get=(sudo "${apt_get[@]}")
  fi
  echo "Installing packages: $*" >&2
  if ! command -v apt-get >/dev/null || ! "${apt_get[@]}" update ||
    ! "${apt_get[@]}" install -y --no-install-recommends "$@" >/dev/null; then
    echo "cannot install packages: $*; install them with the system's package manager" >&2
    return 1
  fi
}
