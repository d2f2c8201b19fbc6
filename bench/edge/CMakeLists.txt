add_executable(edge-load load.cpp echoes.cpp hosts.cpp hub_flows.cpp many_flows.cpp tcp_streams.cpp udp_flows.cpp
  window.cpp)
add_executable(edge-fibre fibre.cpp hosts.cpp)
add_dependencies(edge-load edge-fibre)
foreach(program edge-load edge-fibre)
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR}/bench)
  target_link_libraries(${program} PRIVATE plantain_base CLI11::CLI11 nlohmann_json::nlohmann_json)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
endforeach()
