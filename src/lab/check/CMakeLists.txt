pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
plantain_library(check plantain_trace plantain_traffic plantain_scenario plantain_forward plantain_linkstate
                 nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::zstd Threads::Threads)

# The HTML page's files become one string in the program.
foreach(part report.html report.css charts.js map.js load.js report.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${part})
  string(MAKE_C_IDENTIFIER ${part} variable)
  file(READ page/${part} ${variable})
endforeach()
string(CONFIGURE "${report_html}" page @ONLY)
file(CONFIGURE OUTPUT generated/report_page.inc CONTENT "R\"page(@page@)page\"" @ONLY)
target_include_directories(plantain_check PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
