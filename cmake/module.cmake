include(GoogleTest)

# An executable. The sanitizers bring their own allocator; other builds use mimalloc.
function(weir_program name sources)
  list(TRANSFORM sources PREPEND ${PROJECT_SOURCE_DIR}/ REGEX "^src/")
  list(GET sources 0 first)
  if(NOT EXISTS ${first})
    return()
  endif()
  add_executable(${name} ${sources})
  target_link_libraries(${name} PRIVATE ${ARGN})
  if(NOT WEIR_SANITIZE)
    # As one argument, because CMake would merge a lone --pop-state with Abseil's.
    target_link_options(${name} PRIVATE
                        -Wl,--push-state,--no-as-needed,$<TARGET_FILE:mimalloc>,--pop-state)
  endif()
endfunction()

# The library weir_NAME from a folder of src/ and all below it. Its *_test.cc files become the
# program NAME_test, and its *_benchmark.cc files the program NAME_benchmark. NAME is the folder's
# own name, or for one like compute/node both words.
function(weir_module folder)
  string(REGEX REPLACE "/node$" "_node" name ${folder})
  cmake_path(GET name FILENAME name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${folder}/*.cc)
  file(GLOB_RECURSE tests CONFIGURE_DEPENDS src/${folder}/*_test.cc)
  file(GLOB_RECURSE benchmarks CONFIGURE_DEPENDS src/${folder}/*_benchmark.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|/main)\\.cc$")

  if(sources)
    add_library(weir_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(weir_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(weir_${name} ${scope} src include)
  target_compile_definitions(weir_${name} ${scope} WEIR_VERSION="${PROJECT_VERSION}")
  target_link_libraries(weir_${name} ${scope} ${ARGN})

  if(WEIR_TESTS AND tests)
    weir_program(${name}_test "${tests}" weir_${name} GTest::gmock_main)
    # One entry for each test, so that ctest runs a module's tests side by side.
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. NO_PRETTY_VALUES
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
  endif()
  if(WEIR_TESTS AND WEIR_BENCHMARKS AND benchmarks)
    weir_program(${name}_benchmark "${benchmarks}" weir_${name} benchmark::benchmark_main)
  endif()
endfunction()
