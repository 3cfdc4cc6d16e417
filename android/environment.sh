# shellcheck shell=bash disable=SC2034
# The paths that the scripts in this directory share.
android_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
repository=$(dirname "$android_directory")
build_directory=$(realpath -m "${SHARDFEED_ANDROID_BUILD:-$repository/target/android}")
debian_tools=$build_directory/apt/root/usr
node_executable=$build_directory/cargo/aarch64-unknown-linux-musl/release/shardfeed

# Compiles the classes that need no Android, with their tests, and exports CLASSPATH.
compile_desktop_classes() {
  local json_library=$debian_tools/share/java/json-android.jar
  if [[ ! -e $json_library ]]; then
    json_library=/usr/share/java/json-android.jar
    "$repository/scripts/install-packages" javac:default-jdk-headless "$json_library:libandroid-json-org-java"
  fi
  export CLASSPATH=$build_directory/desktop-classes:$json_library
  javac -encoding UTF-8 -d "$build_directory/desktop-classes" "$android_directory"/{src,test}/org/shardfeed/core/*.java
}
