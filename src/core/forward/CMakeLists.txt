plantain_library(forward plantain_link plantain_routing)
# Joining neighbouring fields into vector loads, just after they were stored, stalls on every packet.
target_compile_options(plantain_forward PRIVATE -fno-tree-slp-vectorize)
# Compiled together, its files took over six minutes under ASan, most likely from inlining the packet path.
set_target_properties(plantain_forward PROPERTIES UNITY_BUILD OFF)
