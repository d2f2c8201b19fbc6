# igraph's archive lends just its GML reader; its shared library would load 20 more, LAPACK among them.
find_library(IGRAPH_ARCHIVE NAMES libigraph.a igraph REQUIRED)
pkg_check_modules(igraph REQUIRED igraph)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET pugixml)
plantain_library(topology plantain_input plantain_routing nlohmann_json::nlohmann_json PkgConfig::pugixml
                 ${IGRAPH_ARCHIVE})
target_include_directories(plantain_topology SYSTEM PRIVATE ${igraph_INCLUDE_DIRS})
