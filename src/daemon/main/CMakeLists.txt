plantain_library(daemon plantain_api CLI11::CLI11)
add_executable(plantaind main.cpp)
target_link_libraries(plantaind PRIVATE plantain_daemon)
