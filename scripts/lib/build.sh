# shellcheck shell=bash
# Builds the checkout when its sources have changed. Requires java.sh.

readonly RETAINED_BUILD_COUNT=5

compute_source_checksum() {
  (
    cd "$project_directory" || exit
    find pom.xml fencecache-*/pom.xml fencecache-*/src/main -type f -exec cksum {} + |
      LC_ALL=C sort | cksum | cut -d ' ' -f 1
  )
}

# Compiles the checkout and copies the jars to $1/lib.
create_build() {
  echo "Building fencecache" >&2
  MAVEN_OPTS="-XX:TieredStopAtLevel=1 -XX:+UseSerialGC ${MAVEN_OPTS:-}" \
    run_maven --quiet --threads 4 -Dmaven.test.skip=true --projects fencecache-tools --also-make \
    package >&2 </dev/null
  copy_jars "$1"
}

# Copies the jars that Maven has built to $1/lib.
copy_jars() {
  local target_directory=$project_directory/fencecache-tools/target staging_directory jars
  mkdir -p "$1"
  staging_directory=$(mktemp -d "$1/staging.XXXXXX")
  IFS=: read -r -a jars <<<"$(<"$target_directory/runtime-classpath.txt")"
  cp "${jars[@]}" "$target_directory"/fencecache-tools-*[0-9].jar "$staging_directory"
  chmod 755 "$staging_directory"
  sync "$staging_directory"/*.jar "$staging_directory"
  mv "$staging_directory" "$1/lib"
}

# Sets build_directory to an immutable build of the current sources, so that a later build does not
# replace the jars of a running cluster. $1 is the function that creates it, by default create_build.
# shellcheck disable=SC2120
select_build() {
  local builds_directory=$project_directory/.tools/builds name
  build_directory=$builds_directory/$(compute_source_checksum)
  [[ -d $build_directory/lib ]] && return
  mkdir -p "$builds_directory"
  {
    if command -v flock >/dev/null; then flock 9; fi
    [[ -d $build_directory/lib ]] || "${1:-create_build}" "$build_directory"
  } 9>"$builds_directory/.lock"
  # shellcheck disable=SC2012 # The names are decimal checksums.
  ls -t "$builds_directory" | tail -n "+$((RETAINED_BUILD_COUNT + 1))" | while read -r name; do
    rm -rf "${builds_directory:?}/$name"
  done
}
