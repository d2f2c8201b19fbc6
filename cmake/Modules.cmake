# Every folder under src/ is one library and every folder under tests/ is one test program.

# Adds every folder under `parent`, where their order does not matter.
function(plantain_add_subdirectories parent)
  file(GLOB lists CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/${parent}/*/CMakeLists.txt)
  foreach(list IN LISTS lists)
    get_filename_component(folder ${list} DIRECTORY)
    add_subdirectory(${folder})
  endforeach()
endfunction()

# plantain_library(NAME DEPENDENCY...): the folder's sources, except main.cpp, as plantain_NAME.
function(plantain_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.hpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  add_library(plantain_${name} STATIC ${sources})
  set_target_properties(plantain_${name} PROPERTIES LINKER_LANGUAGE CXX UNITY_BUILD "${PLANTAIN_UNITY_BUILD}")
  target_include_directories(plantain_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(plantain_${name} PUBLIC ${ARGN})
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
