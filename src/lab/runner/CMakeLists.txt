plantain_library(runner plantain_traffic plantain_check plantain_config plantain_admin plantain_daemon plantain_trace
                 nlohmann_json::nlohmann_json Threads::Threads)
