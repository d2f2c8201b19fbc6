# The link tests' suites, on any seeds; docs/internals/testing.md says how to run them.
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  set(model ${PROJECT_SOURCE_DIR}/tests/link)
  add_executable(link_suites main.cpp ${model}/campaign.cpp ${model}/suites.cpp ${model}/two_ends.cpp)
  target_include_directories(link_suites PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(link_suites PRIVATE plantain_link plantain_emulation GTest::gtest CLI11::CLI11)
  set_target_properties(link_suites PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endif()
