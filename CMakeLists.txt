cmake_minimum_required(VERSION 3.25)
project(plantain VERSION 0.11.0 DESCRIPTION "Multipath software router for partly upgraded backbones" LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()

set(PLANTAIN_SANITIZE "" CACHE STRING "Value for -fsanitize=, such as address,undefined or thread")
option(PLANTAIN_FUZZ "Build the fuzzers; needs Clang" OFF)
option(BUILD_TESTING "Build the tests" ON)
option(PLANTAIN_INVARIANTS "Abort when the core breaks one of its invariants; for tests only" OFF)

find_program(CCACHE ccache)
if(CCACHE)
  # With paths relative to the tree, all clones and worktrees share what any of them has compiled.
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${CCACHE})
endif()

add_compile_options(-Wall -Wextra -Wshadow -Wno-missing-field-initializers)
# GCC 12 sees an overlap in every "text" + std::string (its bug 105651).
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
add_compile_options(-ffunction-sections -fdata-sections)
add_link_options(-Wl,--gc-sections,--as-needed)
add_compile_definitions(PLANTAIN_VERSION="${PROJECT_VERSION}")
if(PLANTAIN_FUZZ)
  set(PLANTAIN_SANITIZE address,undefined,fuzzer-no-link)
endif()
if(PLANTAIN_INVARIANTS OR PLANTAIN_SANITIZE)
  add_compile_definitions(PLANTAIN_INVARIANTS)
endif()
if(PLANTAIN_SANITIZE)
  set(CMAKE_CXX_FLAGS_RELEASE -O1) # With assertions on.
  add_compile_definitions(_GLIBCXX_ASSERTIONS PLANTAIN_SANITIZED)
  add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>) # Instrumented <regex> trips it.
  add_compile_options(-fsanitize=${PLANTAIN_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer -g1)
  add_link_options(-fsanitize=${PLANTAIN_SANITIZE})
  # A library's files compile in under half the time together, so their private names must differ.
  set(PLANTAIN_UNITY_BUILD ON)
  set(CMAKE_UNITY_BUILD_BATCH_SIZE 10 CACHE STRING "Files that are compiled together; 0 is a whole folder")
  add_compile_options(-Wno-shadow $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endif()

include(cmake/Modules.cmake)
include(cmake/Libraries.cmake)

# A folder may include only those before it; `make lint` checks that.
set(layers
  common/base common/input
  # The protocol: no sockets, threads or clocks.
  core/wire core/link/base core/link/arq core/link/rate core/link/health core/link/queue core/link
  core/routing core/forward core/linkstate core/paths core/balance core/policy
  core/control/topology core/control/prefixes core/control/steering core/control
  core/igp
  # The rest of plantaind, which so cannot include anything of the lab.
  runtime/base runtime/netlink runtime/udp runtime/tun runtime/fib runtime/worker
  daemon/config daemon/admin daemon/history daemon/process daemon/state daemon/ports daemon/host daemon/status
  daemon/igp daemon/router daemon/api daemon/main
  tools/topology tools/provision
  lab/emulation lab/trace lab/daemon lab/scenario lab/traffic lab/check lab/sim lab/runner
  tools/plan tools/map tools/cli)
foreach(layer IN LISTS layers)
  add_subdirectory(src/${layer})
endforeach()
file(CONFIGURE OUTPUT layers.txt CONTENT "${layers}\n")

plantain_add_subdirectories(bench)
add_subdirectory(fuzz)
include(cmake/Install.cmake)
if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
  include(GoogleTest)
  plantain_add_subdirectories(tests)
endif()
