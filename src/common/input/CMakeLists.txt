# toml++ is compiled into toml.cpp from its headers, so no program needs its shared library.
plantain_library(input plantain_base nlohmann_json::nlohmann_json)
