plantain_library(plan plantain_balance plantain_igp plantain_scenario nlohmann_json::nlohmann_json Threads::Threads)
