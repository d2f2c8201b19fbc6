# Every folder under src/ is one library and every folder under tests/ is one test program.

# Adds every folder under `parent`, where their order does not matter.
function(plantain_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# Sanitized builds start each file from the common headers, precompiled. The other builds find a missing #include.
function(plantain_precompile target set)
  if(NOT PLANTAIN_SANITIZE OR PLANTAIN_FUZZ)
    return()
  endif()
  if(NOT TARGET precompiled_${set})
    file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/precompiled.cpp CONTENT "")
    add_library(precompiled_${set} OBJECT ${PROJECT_BINARY_DIR}/precompiled.cpp)
    target_link_libraries(precompiled_${set} PRIVATE fmt::fmt ${ARGN})
    target_precompile_headers(precompiled_${set} PRIVATE ${precompiled_${set}_headers})
  endif()
  target_precompile_headers(${target} REUSE_FROM precompiled_${set})
endfunction()
set(precompiled_library_headers
  <algorithm> <array> <atomic> <chrono> <cmath> <deque> <filesystem> <functional> <map> <memory> <optional> <set>
  <span> <string> <variant> <vector> <absl/container/btree_map.h> <absl/container/inlined_vector.h> <fmt/format.h>)
set(precompiled_test_headers ${precompiled_library_headers} <random> <gmock/gmock.h>)

# plantain_library(NAME DEPENDENCY...): the folder's sources, except main.cpp, as plantain_NAME.
function(plantain_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(plantain_${name} STATIC ${sources})
  set_target_properties(plantain_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(plantain_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(plantain_${name} PUBLIC ${ARGN})
  plantain_precompile(plantain_${name} library)
endfunction()

# plantain_tests(NAME DEPENDENCY...): the sources in and under the folder as the GoogleTest program NAME_tests.
function(plantain_tests name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # Only where it is used, since no other clone can reuse what is compiled with this path.
  foreach(source IN LISTS sources)
    file(STRINGS ${source} uses REGEX PLANTAIN_SOURCE_DIR)
    if(uses)
      set_property(SOURCE ${source} PROPERTY COMPILE_DEFINITIONS PLANTAIN_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    endif()
  endforeach()
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
  plantain_precompile(${name}_tests test GTest::gmock)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endfunction()

# plantain_embed_page(NAME PAGE.html PART...): gives the library PAGE_page.inc, which is the page as one string,
# with each part where the page says @part_js@ or the like.
function(plantain_embed_page name page)
  foreach(part ${page} ${ARGN})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${part})
    get_filename_component(file ${part} NAME)
    string(MAKE_C_IDENTIFIER ${file} variable)
    file(READ ${part} ${variable})
  endforeach()
  get_filename_component(stem ${page} NAME_WE)
  string(CONFIGURE "${${stem}_html}" text @ONLY)
  file(CONFIGURE OUTPUT generated/${stem}_page.inc CONTENT "R\"page(@text@)page\"" @ONLY)
  target_include_directories(plantain_${name} PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
endfunction()
