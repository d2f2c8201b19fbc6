plantain_library(linkstate plantain_wire PkgConfig::absl)
