cmake_minimum_required(VERSION 3.25)
project(weir VERSION 0.6.0 LANGUAGES CXX)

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
if(CMAKE_CXX_COMPILER_ID STREQUAL Clang)
  # Debian's libraries have the symbol names of GCC 12. Its std::stable_sort calls a deprecated
  # function, which Clang blames on every user.
  add_compile_options(-fclang-abi-compat=17 -Wno-deprecated-declarations)
endif()
if(WEIR_SANITIZE)
  include(cmake/sanitizers.cmake)
endif()

include(cmake/libraries.cmake)
include(cmake/module.cmake)

# One library for each module of src/. A module may use only the modules above it.
weir_module(common/base absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::btree
            absl::inlined_vector absl::statusor absl::strings absl::cleanup absl::function_ref
            fmt::fmt spdlog::spdlog PkgConfig::xxhash PkgConfig::isal Threads::Threads)
weir_module(common/io weir_base OpenSSL::SSL OpenSSL::Crypto ${aio})
weir_module(common/rpc weir_io)
weir_module(protocol/topology weir_base)
weir_module(protocol/log weir_topology)
weir_module(protocol/pool weir_rpc)
weir_module(memory/journal weir_io)
weir_module(memory/store weir_pool PkgConfig::zstd)
weir_module(protocol/wire weir_log weir_pool)
weir_module(protocol/quorum weir_wire)
weir_module(protocol/lease weir_wire)
weir_module(memory/replica weir_quorum weir_journal weir_store)
weir_module(client weir_lease)
weir_module(compute/owner weir_client weir_quorum)
weir_module(proxy/resp weir_client)
weir_module(control weir_client weir_quorum PkgConfig::httplib nlohmann_json::nlohmann_json)
weir_module(compute/planner weir_control)
weir_module(node weir_control prometheus-cpp::core)
weir_module(proxy/node weir_node weir_resp)
weir_module(compute/node weir_proxy_node weir_owner weir_planner)
weir_module(memory/node weir_node weir_replica)
weir_module(commands/bench weir_resp nlohmann_json::nlohmann_json)
weir_module(commands/local weir_memory_node)
weir_module(commands/backup weir_node absl::time PkgConfig::zstd)
weir_module(commands/cli weir_backup weir_bench weir_local weir_compute_node weir_memory_node
            CLI11::CLI11 PkgConfig::systemd)
weir_program(weir src/commands/cli/main.cc weir_cli)

if(NOT WEIR_SANITIZE)
  include(cmake/install.cmake)
endif()

# For scripts/package.
add_executable(weir-launcher EXCLUDE_FROM_ALL packaging/launcher.cc)
target_link_options(weir-launcher PRIVATE -static)

if(WEIR_TESTS)
  # The status is tested on the planner's fake cluster.
  target_link_libraries(control_test PRIVATE weir_planner)
  weir_module(testing/sim weir_client weir_control weir_owner weir_replica CLI11::CLI11)
  weir_program(weir-sim src/testing/sim/main.cc weir_sim)
  # One storm runs a Redis port.
  target_link_libraries(sim_test PRIVATE weir_resp)
  weir_module(testing/fuzz weir_backup weir_sim weir_memory_node weir_resp weir_local)
  set_source_files_properties(src/testing/fuzz/releases.cc PROPERTIES
                              COMPILE_DEFINITIONS WEIR_SOURCE="${PROJECT_SOURCE_DIR}/src")
endif()
# For scripts/fuzz.
if(WEIR_SANITIZE MATCHES fuzzer-no-link)
  weir_program(weir-fuzz src/testing/fuzz/main.cc weir_fuzz)
  target_link_options(weir-fuzz PRIVATE -fsanitize=fuzzer)
endif()
if(WEIR_TESTS AND WEIR_BENCHMARKS)
  weir_program(weir-replay ${PROJECT_SOURCE_DIR}/benchmarks/replay.cc weir_bench CLI11::CLI11)
  weir_program(weir-follow ${PROJECT_SOURCE_DIR}/benchmarks/follow.cc weir_client CLI11::CLI11)
  weir_program(weir-ages ${PROJECT_SOURCE_DIR}/benchmarks/ages.cc weir_bench CLI11::CLI11)
  file(GLOB wire_model CONFIGURE_DEPENDS benchmarks/wire_model/*.cc)
  weir_program(weir-wire-model "${wire_model}" CLI11::CLI11 nlohmann_json::nlohmann_json
               Threads::Threads)
endif()
