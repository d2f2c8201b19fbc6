// The client of a router's control socket: one line of JSON each way, one request a connection.
//
//   {"command": "status"}  ->  {"id", "name", "mode", "pid", "drained", "idle", "database_digest" (hex text),
//                               "routers", "reachable_routers" (with itself), "ports", "links_up", ...}
//   {"command": "counters"}  ->  {"control": {"bytes_sent", "datagrams_sent", "times_down", ...},
//                                 "cpu_ns": {"control", "planner", "process"}, "rejected": {reason: n},
//                                 "data": {name: n}, "drops": {reason: n}, "downgrades": {reason: n},
//                                 "memory": {"live_heap_bytes"}}
//   {"command": "cost", "port": 2, "cost": 50}
//   {"command": "retire", "router": NAME}
//   {"command": "drain"} and {"command": "undrain"}, for the router or, with "port", for a link
//   {"command": "reload"}
//
// docs/guide/operations.md lists the other requests.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "common/base/time.hpp"
#include "daemon/admin/refusal.hpp"

namespace plantain {

// For `confirm_within_s`.
inline constexpr std::int64_t kLongestTrialSeconds = 86'400;

// The router is not running, is not this user's, or did not answer in time.
class RouterUnreachable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Throws RouterUnreachable, RequestRefused or Unfinished.
nlohmann::json ask_router(const std::filesystem::path& control_socket, const nlohmann::json& request,
                          Duration timeout = 10s);

}  // namespace plantain
