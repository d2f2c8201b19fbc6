add_executable(history-cost main.cpp)
target_link_libraries(history-cost PRIVATE plantain_history)
set_target_properties(history-cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
