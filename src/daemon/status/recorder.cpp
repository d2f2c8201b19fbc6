#include "daemon/status/recorder.hpp"

#include "core/forward/prefix_table.hpp"

namespace plantain {
namespace {

// The log speaks only of this router's own links.
Names names_in(const ControlPlane& plane) {
  return {.name_of =
              [&plane](RouterId router) {
                const Advert* first = plane.database().find({router, 0});
                return first != nullptr ? first->content().name : "";
              },
          .description_of =
              [&plane](Address link) {
                const std::vector<PortSettings>& ports = plane.settings().ports;
                const auto port = std::ranges::find(ports, link.port, &PortSettings::number);
                return port != ports.end() ? port->description : "";
              }};
}

}  // namespace

Recorder::Recorder(RouterId self, const ControlPlane& plane, const DataPlane& data, Instant now)
    : plane_(plane),
      data_(data),
      names_(names_in(plane)),
      log_(names_, [&data](PortNumber port) { return data.link_stats(port); }),
      history_(self, now) {}

void Recorder::will_store(const Advert& advert, Instant now) {
  if (has_plane_) history_.read(advert, plane_.database(), plane_.installed_graph(), now);
}

void Recorder::record(const LinkStateEvent& event, Instant now) {
  if (const auto* change = std::get_if<LinkChanged>(&event)) history_.note_port(*change);
  log_.record(event, now);
}

void Recorder::note_table(const ForwardingTable& table) {
  if (has_plane_) history_.note_table(table, plane_.installed_graph(), Instant::clock::now());
}

void Recorder::end_turn(Instant now) {
  has_plane_ = true;
  history_.note_installed(plane_.installed_graph(), now);
  for (const ReachNews& news : history_.advance(now)) log_.note(news, now);
  if (now < next_reading_) return;
  next_reading_ = now + LossLog::kReadingInterval;
  const DataPlaneCounters counters = data_.counters();
  read_losses(counters, now);
  log_.look_for_full_links(counters.links, now);
}

void Recorder::read_losses(const DataPlaneCounters& counters, Instant now) {
  const auto owner_of = [this](const IpAddress& address) {
    return plane_.table()->prefixes->owner_of(address);
  };
  const auto was_silent = [&](PortNumber port) { return log_.was_silent(port, now); };
  const LossLog::Reading reading =
      losses_.read(counters.forwarding, counters.io, {owner_of, was_silent}, now);
  history_.note_losses(reading.dropped, reading.downgraded, now);
  for (const LossSpell& spell : reading.begun) log_.note(spell, now);
}

HistorySnapshot Recorder::snapshot(Instant since, std::size_t most_events, Instant now) {
  read_losses(data_.counters(), now);
  HistorySnapshot snapshot{history_.since(since, most_events), losses_.since(since)};
  if (history_.forgotten_before() > since) snapshot.forgotten_before = history_.forgotten_before();
  return snapshot;
}

std::map<RouterId, std::string> Recorder::neighbor_names() const {
  std::map<RouterId, std::string> names;
  for (const PortReport& port : plane_.ports()) names[port.neighbor] = names_.name_of(port.neighbor);
  return names;
}

}  // namespace plantain
