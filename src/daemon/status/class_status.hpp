// Where each of this router's classes is honoured, for commands, metrics and the log.
#pragma once

#include "core/forward/class_table.hpp"
#include "core/forward/forwarding_table.hpp"

namespace plantain {

// For people.
std::string_view explain(ClassStatus status);

using ClassEgresses = std::array<std::vector<RouterId>, kClassStatusWords.size()>;
// The routers that can be reached, by the status that a class of this router has there.
ClassEgresses egresses_by_status(const ClassSettings& settings, const ForwardingTable& table);

}  // namespace plantain
