plantain_library(config plantain_igp plantain_input PkgConfig::sodium)
