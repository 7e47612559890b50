cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -fno-omit-frame-pointer -DNDEBUG")

option(WEIR_TESTS "Build the tests and the simulator" ON)
option(WEIR_BENCHMARKS "With the tests, build the micro-benchmarks" ON)
set(WEIR_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(WEIR_SANITIZE)
  add_compile_options(-fsanitize=${WEIR_SANITIZE} -fno-sanitize-recover=all -O1)
  add_link_options(-fsanitize=${WEIR_SANITIZE})
endif()

include(cmake/libraries.cmake)
include(cmake/module.cmake)

# One library per folder of src/. A module may use only the modules above it.
weir_module(base absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::btree
            absl::inlined_vector absl::statusor absl::strings absl::cleanup absl::function_ref
            fmt::fmt spdlog::spdlog PkgConfig::xxhash PkgConfig::isal Threads::Threads)
weir_module(io weir_base OpenSSL::Crypto)
weir_module(rpc weir_io)
weir_module(topology weir_base)
weir_module(log weir_topology)
weir_module(pool weir_rpc)
weir_module(journal weir_io)
weir_module(store weir_pool)
weir_module(wire weir_log weir_pool)
weir_module(lease weir_wire)
weir_module(replica weir_wire weir_journal weir_store)
weir_module(owner weir_lease)
weir_module(client weir_wire)
weir_module(resp weir_client)
weir_module(control weir_wire PkgConfig::httplib nlohmann_json::nlohmann_json)
weir_module(node weir_control weir_owner weir_replica weir_resp prometheus-cpp::core)
weir_module(bench weir_resp nlohmann_json::nlohmann_json)
weir_module(local weir_control)
weir_module(cli weir_bench weir_local weir_node CLI11::CLI11)
weir_program(weir src/cli/main.cc weir_cli)

# For scripts/package.
add_executable(weir-launcher EXCLUDE_FROM_ALL packaging/launcher.cc)
target_link_options(weir-launcher PRIVATE -static)

if(WEIR_TESTS)
  weir_module(sim weir_client weir_owner weir_replica CLI11::CLI11)
  weir_program(weir-sim src/sim/main.cc weir_sim)
endif()
