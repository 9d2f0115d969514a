# shellcheck shell=bash
# Lists and copies the checkout's source files. Requires java.sh.

# Prints the source files that match the arguments of find, each followed by a null character.
find_sources() {
  find . \( -name .git -o -name .tools -o -name .fencecache -o -name target -o -name node_modules \
    -o -path ./out -o -path ./clients/node/dist \) -prune -o -type f \( "$@" \) -print0
}

# Runs Maven with arguments $2... in a new copy of the sources, target/$1. It compiles every class
# there, and replaces no jar that a running test uses.
run_maven_in_copy() {
  local copy_directory=${project_directory:?}/target/$1
  rm -rf "$copy_directory"
  mkdir -p "$copy_directory"
  (cd "$project_directory" && find_sources -name '*' | xargs -0 cp --parents -t "$copy_directory")
  project_directory=$copy_directory run_maven --fail-at-end "${@:2}"
}
