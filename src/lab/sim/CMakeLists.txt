plantain_library(sim plantain_check plantain_control plantain_forward plantain_traffic fmt::fmt Threads::Threads)
