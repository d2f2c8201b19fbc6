plantain_library(linkstate plantain_link PkgConfig::absl)
