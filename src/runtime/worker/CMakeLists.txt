plantain_library(worker plantain_tun)
