plantain_library(link plantain_wire PkgConfig::absl)
