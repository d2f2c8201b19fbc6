plantain_library(runtime plantain_input plantain_forward Threads::Threads spdlog::spdlog)
