plantain_library(daemon plantain_admin plantain_config plantain_control plantain_emulation plantain_runtime
                 plantain_trace spdlog::spdlog)
add_executable(plantaind main.cpp)
target_link_libraries(plantaind PRIVATE plantain_daemon CLI11::CLI11)
