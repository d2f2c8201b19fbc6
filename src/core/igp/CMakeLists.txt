pkg_check_modules(absl_strings REQUIRED IMPORTED_TARGET absl_strings)
plantain_library(igp plantain_linkstate plantain_routing plantain_input PkgConfig::absl_strings PkgConfig::sodium
                 PkgConfig::xxhash)
