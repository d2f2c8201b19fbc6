pkg_check_modules(netlink REQUIRED IMPORTED_TARGET libnl-3.0)
plantain_library(netlink plantain_runtime_base PkgConfig::netlink)
