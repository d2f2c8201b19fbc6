plantain_library(paths plantain_routing plantain_wire PkgConfig::absl)
