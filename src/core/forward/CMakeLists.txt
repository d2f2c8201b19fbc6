plantain_library(forward plantain_link plantain_routing)
# Joining neighbouring fields into vector loads, just after they were stored, stalls on every packet.
target_compile_options(plantain_forward PRIVATE -fno-tree-slp-vectorize)
