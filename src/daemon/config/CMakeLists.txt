plantain_library(config plantain_input PkgConfig::sodium)
