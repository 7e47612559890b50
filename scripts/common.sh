# shellcheck shell=bash
# Sourced by the other scripts. It changes to the top of the checkout.

set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

# A heading, with the minutes and seconds since the outermost script began.
export WEIR_SCRIPT_BEGAN=${WEIR_SCRIPT_BEGAN:-$EPOCHSECONDS}
step() {
  local seconds=$((EPOCHSECONDS - WEIR_SCRIPT_BEGAN))
  printf '\n== [%d:%02d] %s\n' $((seconds / 60)) $((seconds % 60)) "$*"
}

# Installs those of the Debian packages that are missing.
install_packages() {
  local package missing=() as_root=()
  for package in "$@"; do
    [[ $(dpkg-query -W -f='${db:Status-Status}\n' "$package" 2>/dev/null) =~ (^|$'\n')installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  step "Installing ${missing[*]}"
  ((EUID == 0)) || as_root=(sudo)
  if ! command -v "${as_root[@]:-apt-get}" >/dev/null; then
    echo "There is no ${as_root[*]:-apt-get} here. Install those packages as root, and try again." >&2
    return 1
  fi
  # One unreachable source need not stop the installation.
  "${as_root[@]}" apt-get update -qq || true
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq -y --no-install-recommends -o DPkg::Lock::Timeout=300 "${missing[@]}"
}

install_build_packages() {
  install_packages g++ ccache cmake ninja-build pkgconf etcd-server libabsl-dev libaio-dev \
    libcli11-dev libcpp-httplib-dev libfmt-dev libisal-dev libmimalloc-dev libspdlog-dev \
    libssl-dev libsystemd-dev libxxhash-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev "$@"
}

# unpack_package PACKAGE PROGRAM: for a Debian package whose installation would start a server.
unpack_package() {
  PATH+=:$PWD/build/$1/usr/bin:$PWD/build/$1/usr/sbin
  ! command -v "$2" >/dev/null || return 0
  step "Unpacking $2"
  mkdir -p "build/$1/lists/partial"
  (
    cd "build/$1"
    # With package lists of its own, apt needs no root.
    own=(-qq -o Dir::State::Lists="$PWD/lists" -o Dir::Cache="$PWD" -o APT::Sandbox::User="$(id -un)")
    apt-get "${own[@]}" update || true
    apt-get "${own[@]}" download "$1"
    dpkg-deb --extract "$1"_*.deb .
    rm -r lists ./*.deb
  )
}

unpack_test_programs() {
  unpack_package prometheus promtool
  unpack_package haproxy haproxy
}

install_test_packages() {
  install_build_packages libgtest-dev libgmock-dev libbenchmark-dev python3-pytest python3-redis \
    python3-pytest-xdist python3-yaml jq openssl redis-tools iproute2 libnftables1 dpkg-dev patchelf systemd \
    golang-go golang-github-gomodule-redigo-dev \
    liblua5.3-0 libopentracing-c-wrapper0  # These two are for HAProxy.
  # Debian's npm would replace a Node.js from elsewhere, which brings its own.
  command -v npm >/dev/null || install_packages npm
  npm ls --prefix tests/node >/dev/null 2>&1 || npm ci --prefix tests/node --no-audit --no-fund
}

install_sanitizer_packages() {
  install_packages clang-19 libclang-rt-19-dev lld-19 llvm-19
}

install_lint_packages() {
  # Without the sanitizers' headers, clang-tidy reports hundreds of faults that are none.
  install_packages clang-format-19 clang-tidy-22 clang-tools-22 libclang-rt-22-dev flake8 mypy \
    shellcheck
}

# One compiler for each core, as far as each can have 1.5 GiB. JOBS overrides it.
job_count() {
  local memory_kib limit jobs
  memory_kib=$(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo)
  for limit in /sys/fs/cgroup/memory.max /sys/fs/cgroup/memory/memory.limit_in_bytes; do
    limit=$(cat "$limit" 2>/dev/null) || continue
    if [[ $limit =~ ^[0-9]+$ ]] && ((limit / 1024 < memory_kib)); then
      memory_kib=$((limit / 1024))
    fi
  done
  jobs=$((memory_kib / (1536 * 1024)))
  ((jobs <= $(nproc))) || jobs=$(nproc)
  echo "${JOBS:-$((jobs > 0 ? jobs : 1))}"
}

# configure FOLDER [CMAKE_OPTION...]
configure() {
  local generator=(-G Ninja)
  [[ ! -e $1/CMakeCache.txt ]] || generator=()
  cmake -S . -B "$1" "${generator[@]}" --log-level=WARNING \
    -DCMAKE_CXX_COMPILER_LAUNCHER=ccache "${@:2}"
}

# compile FOLDER [TARGET...]: all checkouts share the user's compiler cache.
compile() {
  CCACHE_BASEDIR=$PWD CCACHE_NOHASHDIR=1 \
    cmake --build "$1" --parallel "$(job_count)" --target "${2:-all}" "${@:3}"
}

# build_with_tests [address|thread]: everything, in build, build-address or build-thread.
build_with_tests() {
  local sanitizers=${1:-} folder=build${1:+-$1}
  step "Building $folder"
  if [[ $sanitizers ]]; then
    install_sanitizer_packages
    CXX=clang++-19 LDFLAGS=-fuse-ld=lld configure "$folder" -DWEIR_TESTS=ON -DWEIR_BENCHMARKS=OFF \
      -DWEIR_SANITIZE="${sanitizers/address/address,undefined}"
  else
    configure "$folder" -DWEIR_TESTS=ON
  fi && compile "$folder"
}
