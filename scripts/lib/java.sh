# shellcheck shell=bash
# Selects the JDK and runs Maven. The caller sets project_directory and then sources this file.

readonly REQUIRED_JAVA_VERSION=25

# Prints the major version of the JDK in directory $1, or nothing if there is none.
read_java_version() {
  if [[ -x $1/bin/java && -r $1/release ]]; then
    sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release"
  fi
}

# Prints the directory of an installed JDK of the required version, or else of a later one.
find_java_home() {
  local candidate version later_java_home="" path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "${HOME:-}"/.sdkman/candidates/java/* \
    "${HOME:-}"/.jdks/* "$project_directory/.tools/jdk/lib/jvm"; do
    version=$(read_java_version "$candidate")
    if ((${version:-0} == REQUIRED_JAVA_VERSION)); then
      echo "$candidate"
      return
    elif ((${version:-0} > REQUIRED_JAVA_VERSION)); then
      later_java_home=$candidate
    fi
  done
  [[ -n $later_java_home ]] && echo "$later_java_home"
}

# Exports JAVA_HOME. If no suitable JDK is installed, installs one from conda-forge into .tools.
select_java() {
  local java_home
  if ! java_home=$(find_java_home); then
    if ! command -v micromamba >/dev/null; then
      echo "error: no JDK $REQUIRED_JAVA_VERSION found; install one and set JAVA_HOME to it" >&2
      exit 2
    fi
    echo "Installing JDK $REQUIRED_JAVA_VERSION into $project_directory/.tools/jdk" >&2
    micromamba create -q -y -p "$project_directory/.tools/jdk" -c conda-forge \
      "openjdk=$REQUIRED_JAVA_VERSION" >&2
    java_home=$project_directory/.tools/jdk/lib/jvm
  fi
  export JAVA_HOME=$java_home
}

# Runs Maven in the project directory on the JDK that select_java chose. Resumable downloads share a
# file, so they could fail when two runs overlap.
run_maven() {
  if ! command -v mvn >/dev/null; then
    echo "error: mvn is not on PATH; install Apache Maven 3.8 or later" >&2
    exit 2
  fi
  (
    cd "$project_directory" || exit
    MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" \
      mvn --batch-mode --no-transfer-progress -Daether.connector.resumeDownloads=false "$@"
  )
}
