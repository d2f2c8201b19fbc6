plantain_library(daemon plantain_admin plantain_config plantain_control plantain_history plantain_runtime
                 spdlog::spdlog CLI11::CLI11)
add_executable(plantaind main.cpp)
target_link_libraries(plantaind PRIVATE plantain_daemon)
if(PLANTAIN_SANITIZE MATCHES thread)
  # ThreadSanitizer cannot follow Asio's fences. Its mutexes order the handlers without them.
  set_source_files_properties(stream_server.cpp PROPERTIES COMPILE_DEFINITIONS BOOST_ASIO_DISABLE_FENCED_BLOCK)
endif()
