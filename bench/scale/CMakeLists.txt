add_executable(scale_bench main.cpp)
set_target_properties(scale_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(scale_bench PRIVATE plantain_sim CLI11::CLI11)

add_executable(crowd_bench crowd.cpp surroundings.cpp)
set_target_properties(crowd_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
target_link_libraries(crowd_bench PRIVATE plantain_runner CLI11::CLI11)
