#include "lab/check/outside_faults.hpp"

#include <algorithm>

#include "lab/scenario/event_reader.hpp"

namespace plantain {
namespace {

std::vector<RouterIndex> routers_on(const TomlValue& hosts, const std::vector<std::size_t>& host_of,
                                    std::size_t count) {
  std::vector<bool> is_listed(count);
  for (const TomlValue& host : hosts.array()) is_listed[host.integer(0, std::ssize(is_listed) - 1)] = true;
  std::vector<RouterIndex> routers;
  for (RouterIndex router = 0; router < host_of.size(); ++router) {
    if (is_listed[host_of[router]]) routers.push_back(router);
  }
  return routers;
}

void add_host_fault(const TomlValue& value, const std::vector<std::size_t>& host_of, std::size_t count,
                    std::vector<Event>& events) {
  const TomlTable fault = value.table({"at", "do", "hosts"});
  Event event{.kind = fault.required("do").choice<EventKind>({{"crash", EventKind::kCrash},
                                                              {"restart", EventKind::kRestart},
                                                              {"pause", EventKind::kPause},
                                                              {"resume", EventKind::kResume},
                                                              {"partition", EventKind::kPartition},
                                                              {"heal", EventKind::kHeal}})};
  read_event_time(fault.required("at"), Timing::kMaybeInterval, event);
  if (event.kind == EventKind::kHeal) return events.push_back(event);
  const std::vector<RouterIndex> routers = routers_on(fault.required("hosts"), host_of, count);
  if (event.kind == EventKind::kPartition) {
    event.routers = routers;
    return events.push_back(event);
  }
  for (const RouterIndex router : routers) {
    event.router = router;
    events.push_back(event);
  }
}

}  // namespace

std::vector<Event> load_outside_faults(const std::filesystem::path& file, const Topology& topology,
                                       const HostAssignment& assign_hosts) {
  const TomlTable root = read_toml_file(file).table({"events", "host_count", "host_events"});
  std::vector<Event> events;
  for (const TomlValue& event : root.array_or_empty("events"))
    std::ranges::move(read_events(event, topology, Timing::kMaybeInterval), std::back_inserter(events));
  if (!root.has("host_events")) return events;

  const std::size_t count = root.required("host_count").integer(1, kMaxRouters);
  const std::vector<std::size_t> host_of = assign_hosts(count);
  for (const TomlValue& fault : root.array_or_empty("host_events"))
    add_host_fault(fault, host_of, count, events);
  return events;
}

}  // namespace plantain
