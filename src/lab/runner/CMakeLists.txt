plantain_library(runner plantain_traffic plantain_check plantain_config plantain_admin plantain_daemon plantain_trace
                 nlohmann_json::nlohmann_json PkgConfig::sodium Threads::Threads)
if(PLANTAIN_SANITIZE MATCHES thread)
  # As in daemon/process.
  set_source_files_properties(lab_messages.cpp PROPERTIES COMPILE_DEFINITIONS BOOST_ASIO_DISABLE_FENCED_BLOCK)
endif()
