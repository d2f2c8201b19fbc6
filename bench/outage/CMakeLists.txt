# It goes beside plantaind, where the lab looks for that.
add_executable(cold_start_bench cold_start.cpp pair_prober.cpp)
target_link_libraries(cold_start_bench PRIVATE plantain_runner CLI11::CLI11)
