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
