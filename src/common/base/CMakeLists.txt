plantain_library(base fmt::fmt)
