plantain_tests(paths plantain_paths plantain_topology)
target_compile_definitions(paths_tests PRIVATE PLANTAIN_TOPOLOGIES="${PROJECT_SOURCE_DIR}/topologies")
