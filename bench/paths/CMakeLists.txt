# Benchmarks of path computation; journal/earlier-benchmarks.md says how to run them.
foreach(name balance churn classes load obstacles risks)
  add_executable(paths_${name} ${name}.cpp)
  target_link_libraries(paths_${name} PRIVATE plantain_plan plantain_traffic CLI11::CLI11)
  set_target_properties(paths_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  target_include_directories(paths_${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
endforeach()
target_link_libraries(paths_classes PRIVATE plantain_policy)
