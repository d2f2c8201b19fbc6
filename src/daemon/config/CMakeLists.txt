plantain_library(config plantain_wire plantain_input PkgConfig::sodium)
