#pragma once

#include <nlohmann/json.hpp>

#include "lab/check/report.hpp"

namespace plantain {

// What to_json writes, for the HTML page to embed.
nlohmann::ordered_json report_document(const Report& report, const Topology& topology);

}  // namespace plantain
