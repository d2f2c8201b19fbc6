plantain_library(daemon plantain_admin plantain_config plantain_control plantain_runtime
                 spdlog::spdlog CLI11::CLI11)
add_executable(plantaind main.cpp)
target_link_libraries(plantaind PRIVATE plantain_daemon)
