add_executable(stories EXCLUDE_FROM_ALL main.cpp ../../tests/sim/load/load_story.cpp ../../tests/sim/load/drawn_stories.cpp)
target_include_directories(stories PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(stories PRIVATE plantain_sim)
