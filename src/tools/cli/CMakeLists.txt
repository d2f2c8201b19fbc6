pkg_check_modules(absl_time REQUIRED IMPORTED_TARGET absl_time)
plantain_library(cli plantain_admin plantain_config plantain_map plantain_runner plantain_plan
                 plantain_provision plantain_sim plantain_topology plantain_wire CLI11::CLI11 PkgConfig::absl_time)
# Commands register themselves, so they must be linked although nothing refers to them.
add_executable(plantain main.cpp)
target_compile_definitions(plantain PRIVATE PLANTAIN_DESCRIPTION="${PROJECT_DESCRIPTION}")
target_link_libraries(plantain PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,plantain_cli>")
# Its files all use the same private names.
set_target_properties(plantain_cli PROPERTIES UNITY_BUILD OFF)
