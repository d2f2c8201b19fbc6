#include "daemon/api/history_views.hpp"

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "daemon/history/wording.hpp"

namespace plantain {
namespace {

using nlohmann::json;

std::vector<RouterId> concerned_by(const NetworkEvent& event) {
  return std::visit(
      [](const auto& news) -> std::vector<RouterId> {
        if constexpr (requires { news.near; }) {
          return {news.near.router, news.far.router};
        } else if constexpr (requires { news.router; }) {
          return {news.router};
        } else {
          return {news.named().begin(), news.named().end()};
        }
      },
      event.news);
}

std::vector<RouterId> concerned_by(const LossSpell& spell) {
  std::set<RouterId> egresses;
  for (const LossSample& sample : spell.samples) egresses.insert(sample.egress);
  egresses.erase(RouterId::kNone);
  return {egresses.begin(), egresses.end()};
}

Instant time_of(const NetworkEvent& event) { return event.heard; }
Instant time_of(const LossSpell& spell) { return spell.first; }

class Writer {
 public:
  Writer(const HistoryQuery& query, const Directory& directory) : query_(query), directory_(directory) {}

  // Only those that are asked for are put into words.
  template <typename Entry>
  void add(std::vector<Entry> entries) {
    std::erase_if(entries, [this](const Entry& entry) {
      return time_of(entry) > query_.until ||
             (query_.router && std::ranges::count(concerned_by(entry), *query_.router) == 0);
    });
    std::ranges::stable_sort(entries, {}, [](const Entry& entry) { return time_of(entry); });
    for (const Entry& entry : std::span(entries).last(std::min(entries.size(), query_.last)))
      lines_.emplace(time_of(entry), describe(entry));
  }

  void add_gap(Instant end) {
    lines_.emplace(end - 1ns, begin(end,
                                    {"forgotten", "earlier events are forgotten",
                                     fmt::format("a router keeps the last {}", History::kMostEvents)},
                                    {}));
  }

  json take() {
    while (lines_.size() > query_.last) lines_.erase(lines_.begin());
    json result = json::array();
    for (auto& [time, line] : lines_) result.push_back(std::move(line));
    return result;
  }

 private:
  std::string date_of(Instant instant) const {
    const auto ms = static_cast<std::int64_t>(query_.clock.unix_seconds_of(instant) * 1000);
    return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
  }

  json begin(Instant time, const Wording& wording, const std::vector<RouterId>& routers) const {
    json labels = json::array();
    for (const RouterId router : routers) labels.push_back(directory_.label(router));
    return {{"time", date_of(time)}, {"unix_s", query_.clock.unix_seconds_of(time)},
            {"kind", wording.kind},  {"what", wording.what},
            {"why", wording.why},    {"routers", labels}};
  }

  json describe(const NetworkEvent& event) const {
    json line = begin(event.heard, word(event.news, names_), concerned_by(event));
    line["installed_after_ms"] =
        event.installed_after_ms < 0 ? json() : json(std::round(event.installed_after_ms * 1e3) / 1e3);
    line["dropped"] = event.dropped;
    line["downgraded"] = event.downgraded;
    std::visit(
        [&](const auto& news) {
          if constexpr (requires { news.near; }) line["ports"] = {raw(news.near.port), raw(news.far.port)};
        },
        event.news);
    if (const auto* news = std::get_if<PrefixNews>(&event.news)) {
      line["prefix"] = news->prefix ? json(to_string(*news->prefix)) : json();
      line["count"] = std::abs(news->gained);
    }
    if (const auto* news = std::get_if<ReachNews>(&event.news)) line["count"] = news->count;
    return line;
  }

  json describe(const LossSample& sample) const {
    json entry = {{"egress", directory_.label(sample.egress)},
                  {"port", sample.port != PortNumber::kNone ? json(raw(sample.port)) : json()},
                  {"text", names_.packet(sample)}};
    if (!sample.has_flow) return entry;
    entry.update({{"protocol", sample.protocol},
                  {"source", to_string(sample.source)},
                  {"source_port", sample.source_port},
                  {"destination", to_string(sample.destination)},
                  {"destination_port", sample.destination_port}});
    return entry;
  }

  json describe(const LossSpell& spell) const {
    json line = begin(spell.first, word(spell), concerned_by(spell));
    line.update({{"until", date_of(spell.last)},
                 {"group", group_of(spell.reason)},
                 {"reason", to_string(spell.reason)},
                 {"packets", spell.packets},
                 {"samples", json::array()}});
    for (const LossSample& sample : spell.samples) line["samples"].push_back(describe(sample));
    return line;
  }

  const HistoryQuery& query_;
  const Directory& directory_;
  const Names names_ = directory_.names();
  std::multimap<Instant, json> lines_;
};

}  // namespace

Instant WallClock::instant_of(double unix_seconds) const {
  return Instant(std::chrono::round<Duration>(unix_seconds * 1.0s) - lead_);
}

double WallClock::unix_seconds_of(Instant instant) const {
  return (instant.time_since_epoch() + lead_) / 1.0s;
}

json events_view(const HistorySnapshot& history, const HistoryQuery& query, const Directory& directory) {
  Writer writer(query, directory);
  if (history.forgotten_before) writer.add_gap(*history.forgotten_before);
  writer.add(history.events);
  writer.add(history.spells);
  return writer.take();
}

json drops_view(const HistorySnapshot& history, const HistoryQuery& query, const Directory& directory) {
  Writer writer(query, directory);
  writer.add(history.spells);
  return writer.take();
}

}  // namespace plantain
