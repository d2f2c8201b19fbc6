# The load stories, on any seeds; docs/internals/testing.md says how to run them.
if(BUILD_TESTING)
  set(model ${PROJECT_SOURCE_DIR}/tests/sim/load)
  add_executable(load_stories main.cpp kinds.cpp ${model}/load_story.cpp ${model}/drawn_stories.cpp)
  target_include_directories(load_stories PRIVATE ${PROJECT_SOURCE_DIR}/tests ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(load_stories PRIVATE plantain_sim plantain_worker CLI11::CLI11)
  set_target_properties(load_stories PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endif()
