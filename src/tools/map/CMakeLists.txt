plantain_library(map plantain_daemon plantain_plan)
# It places and draws routers as the lab's report does.
set(report ${PROJECT_SOURCE_DIR}/src/lab/check/page)
plantain_embed_page(map page/live.html page/live.css page/live_map.js page/live.js
                    ${report}/report.css ${report}/charts.js ${report}/map.js)
