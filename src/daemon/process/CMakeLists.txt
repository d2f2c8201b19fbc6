plantain_library(process plantain_runtime_base)
if(PLANTAIN_SANITIZE MATCHES thread)
  # ThreadSanitizer cannot follow Asio's fences. Its mutexes order the handlers without them.
  set_source_files_properties(stream_server.cpp PROPERTIES COMPILE_DEFINITIONS BOOST_ASIO_DISABLE_FENCED_BLOCK)
endif()
