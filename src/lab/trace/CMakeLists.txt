plantain_library(trace plantain_base)
