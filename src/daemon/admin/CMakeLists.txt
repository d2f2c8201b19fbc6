plantain_library(admin plantain_input nlohmann_json::nlohmann_json PkgConfig::sodium)
