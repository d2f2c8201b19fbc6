plantain_library(link_arq plantain_link_base PkgConfig::absl)
