plantain_library(plan plantain_paths plantain_scenario nlohmann_json::nlohmann_json Threads::Threads)
