add_executable(edge-load load.cpp echoes.cpp hosts.cpp tcp_streams.cpp udp_flows.cpp)
target_include_directories(edge-load PRIVATE ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(edge-load PRIVATE plantain_base CLI11::CLI11 nlohmann_json::nlohmann_json)
set_target_properties(edge-load PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
