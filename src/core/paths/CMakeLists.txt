plantain_library(paths plantain_forward PkgConfig::absl)
