pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
plantain_library(check plantain_trace plantain_traffic plantain_scenario plantain_forward plantain_linkstate
                 nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::zstd Threads::Threads)

plantain_embed_page(check page/report.html page/report.css page/charts.js page/map.js page/load.js page/report.js)
