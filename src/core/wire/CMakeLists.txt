plantain_library(wire plantain_base PkgConfig::sodium PkgConfig::xxhash)

# Both libraries give the same tags. intel-ipsec-mb is the faster one, and exists only for x86-64 with
# AES-NI and PCLMULQDQ.
find_package(OpenSSL REQUIRED)
target_link_libraries(plantain_wire PRIVATE OpenSSL::Crypto)
string(COMPARE EQUAL "${CMAKE_SYSTEM_PROCESSOR}" x86_64 is_x86_64)
option(PLANTAIN_IPSEC_MB "Authenticate datagrams with intel-ipsec-mb where the CPU allows" ${is_x86_64})
if(PLANTAIN_IPSEC_MB)
  find_library(ipsec_mb IPSec_MB REQUIRED)
  target_link_libraries(plantain_wire PRIVATE ${ipsec_mb} ${CMAKE_DL_LIBS})
  target_compile_definitions(plantain_wire PRIVATE PLANTAIN_GCM_IPSEC_MB
                             $<$<BOOL:${PLANTAIN_STATIC}>:PLANTAIN_STATIC>)
endif()
