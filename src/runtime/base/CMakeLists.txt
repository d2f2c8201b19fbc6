plantain_library(runtime_base plantain_input plantain_forward Threads::Threads spdlog::spdlog)
