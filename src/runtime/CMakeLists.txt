pkg_check_modules(netlink REQUIRED IMPORTED_TARGET libnl-3.0)
plantain_library(runtime plantain_input plantain_forward Threads::Threads spdlog::spdlog PkgConfig::netlink)
