# shellcheck shell=bash disable=SC2034
# The paths that the scripts in this directory share.
android_directory=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
repository=$(dirname "$android_directory")
build_directory=$(realpath -m "${SHARDFEED_ANDROID_BUILD:-$repository/target/android}")
debian_tools=$build_directory/apt/root/usr
node_executable=$build_directory/cargo/aarch64-unknown-linux-musl/release/shardfeed
