plantain_library(api plantain_router)
