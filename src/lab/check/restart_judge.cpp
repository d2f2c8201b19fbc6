#include "lab/check/restart_judge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "core/linkstate/events.hpp"
#include "lab/check/judge.hpp"
#include "lab/check/wording.hpp"

namespace plantain {
namespace {

// An advertisement that was replaced less than this long ago may still be the one that a neighbour holds.
constexpr Duration kFloodingTime = 500ms;

using Holdings = std::map<AdvertKey, AdvertVersion>;

struct Entry {
  Duration time;
  ControlRecord record;

  AdvertKey key() const { return {record.origin, record.part}; }
  AdvertVersion version() const { return {record.sequence, record.content_hash}; }
  bool stores() const { return record.kind == ControlKind::kAdvertStored; }
  bool moves(PortNumber port, LinkStatus to) const {
    return record.kind == ControlKind::kLinkChanged && record.port == port && record.to == raw(to);
  }
};

// What one process of a router recorded.
struct Life {
  std::vector<Entry> entries;  // The first is its start.

  Duration start() const { return entries.front().time; }
  AdvertTracing tracing() const { return entries.front().record.tracing; }

  std::size_t entries_until(Duration time) const {
    const auto is_later = [&](const Entry& entry) { return entry.time > time; };
    return std::find_if(entries.begin(), entries.end(), is_later) - entries.begin();
  }

  Holdings held_after(std::size_t count) const {
    Holdings held;
    for (const Entry& entry : std::span(entries).first(count)) {
      if (entry.stores()) held[entry.key()] = entry.version();
    }
    return held;
  }
};

std::string version_text(const std::optional<AdvertVersion>& version) {
  return version ? fmt::format("sequence {} (hash {:08x})", raw(version->sequence), version->content_hash)
                 : "none";
}

std::optional<AdvertVersion> version_in(const Holdings& held, AdvertKey key) {
  const auto found = held.find(key);
  return found == held.end() ? std::nullopt : std::optional(found->second);
}

class RestartJudge {
 public:
  explicit RestartJudge(const Evidence& evidence) : evidence_(evidence), topology_(evidence.topology) {}

  PromiseResult judge() {
    const std::vector<Change>& changes = evidence_.timeline.changes();
    for (std::size_t change = 0; change < changes.size(); ++change) {
      const Event& event = changes[change].event;
      if (event.kind == EventKind::kRestart && event.router) judge_newest_in_force(change, *event.router);
    }
    std::set<RouterIndex> restarted;
    for (const Change& change : changes) {
      if (change.event.kind == EventKind::kRestart) restarted.insert(change.event.router.value_or(0));
    }
    for (const RouterIndex router : restarted) {
      for (const Life& life : lives_of(router)) {
        if (life.start() < 0s || life.tracing() != AdvertTracing::kStoredAndSent) continue;
        for (const LinkIndex link : topology_.links_of(router)) judge_sends(router, life, link);
      }
    }
    return result_;
  }

 private:
  // In order of start.
  const std::vector<Life>& lives_of(RouterIndex router) {
    const auto [known, is_new] = lives_.try_emplace(router);
    std::vector<Life>& lives = known->second;
    if (!is_new) return lives;
    evidence_.for_each_log(LogKind::kControl, [&](std::size_t host, const LogView& log) {
      if (log.router != router_id(router)) return;
      Life life;
      log.for_each<ControlRecord>([&](const ControlRecord& record) {
        life.entries.push_back({evidence_.common_time(host, record.time), record});
      });
      if (!life.entries.empty()) lives.push_back(std::move(life));
    });
    std::stable_sort(lives.begin(), lives.end(),
                     [](const Life& a, const Life& b) { return a.start() < b.start(); });
    return lives;
  }

  // Null unless the process that ran then traced what it stored.
  const Life* life_at(RouterIndex router, Duration time) {
    const Life* found = nullptr;
    for (const Life& life : lives_of(router)) {
      if (life.start() <= time) found = &life;
    }
    return found && found->tracing() != AdvertTracing::kNone ? found : nullptr;
  }

  // What `neighbor` held when its end of `session` came up, between `from` and `to`, or else at `to`.
  std::optional<Holdings> held_at_link_up(RouterIndex neighbor, PortNumber port, std::uint32_t session,
                                          Duration from, Duration to) {
    const Life* chosen = nullptr;
    std::size_t position = 0;
    for (const Life& life : lives_of(neighbor)) {
      for (std::size_t i = 0; i < life.entries.size() && life.entries[i].time <= to + kClockDoubt; ++i) {
        if (!life.entries[i].moves(port, LinkStatus::kSyncing) || life.entries[i].time < from - kClockDoubt)
          continue;
        if (life.entries[i].record.content_hash != session) continue;
        chosen = &life;
        position = i;
      }
    }
    // The two hosts' clocks may not have been compared, but the session is the same at both ends.
    for (const Life& life : lives_of(neighbor)) {
      for (std::size_t i = 0; !chosen && session != 0 && i < life.entries.size(); ++i) {
        if (!life.entries[i].moves(port, LinkStatus::kSyncing) ||
            life.entries[i].record.content_hash != session)
          continue;
        chosen = &life;
        position = i;
      }
    }
    if (!chosen) {
      chosen = life_at(neighbor, to);
      position = chosen ? chosen->entries_until(to) : 0;
    }
    if (!chosen || chosen->tracing() == AdvertTracing::kNone) return std::nullopt;
    return chosen->held_after(position);
  }

  // Either end may come up first. The neighbour's has by the time that this one is synced, or may send.
  void judge_sends(RouterIndex router, const Life& life, LinkIndex link) {
    const TopologyLink& ends = topology_.links()[link];
    const RouterIndex neighbor = ends.other(router);
    const PortNumber port = ends.port_at(router);
    bool new_session = true;
    std::uint32_t session = 0;
    std::optional<Holdings> held;
    for (const Entry& entry : life.entries) {
      const bool sends = entry.record.kind == ControlKind::kAdvertSent && entry.record.port == port;
      if (entry.moves(port, LinkStatus::kSyncing)) {
        new_session = true;
        session = entry.record.content_hash;
      }
      if (new_session && (sends || entry.moves(port, LinkStatus::kUp))) {
        new_session = false;
        held = held_at_link_up(neighbor, ends.port_at(neighbor), session, life.start(), entry.time);
      }
      if (!sends || !held) continue;
      ++result_.checked;
      const std::optional<AdvertVersion> theirs = version_in(*held, entry.key());
      if (entry.version() >= theirs) continue;
      add_violation(result_, evidence_.options, [&] {
        return fmt::format(
            "at {} the restarted {} sent {} part {} of router {} with {}, older than the {} that it held",
            seconds_text(entry.time), router_text(topology_, router), router_text(topology_, neighbor),
            entry.record.part, raw(entry.record.origin), version_text(entry.version()), version_text(theirs));
      });
    }
  }

  // The starts of the spans of 2 s or more, up to the router's next restart, in which healthy links join
  // `pair`.
  std::vector<Duration> times_of_reach(std::size_t restart, RouterPair pair) const {
    const std::vector<Change>& changes = evidence_.timeline.changes();
    std::vector<Duration> starts;
    constexpr Duration kApart = Duration::max();
    Duration since = kApart;
    const auto end_span = [&](Duration end) {
      if (end - kRecoveryTime > since) starts.push_back(since);
      since = kApart;
    };
    for (std::size_t next = restart; next < changes.size(); ++next) {
      const Change& change = changes[next];
      if (!change.during.healthy->joins(pair)) end_span(change.event.at);
      if (next > restart && change.event.kind == EventKind::kRestart && change.event.router == pair.source)
        return starts;
      if (change.after.healthy->joins(pair)) since = std::min(since, change.certain_by);
    }
    end_span(evidence_.run.scenario.duration);
    return starts;
  }

  void judge_newest_in_force(std::size_t restart, RouterIndex router) {
    std::set<RouterIndex> neighbors;
    for (const LinkIndex link : topology_.links_of(router))
      neighbors.insert(topology_.links()[link].other(router));
    for (const RouterIndex neighbor : neighbors) {
      for (const Duration reach : times_of_reach(restart, {router, neighbor})) {
        const Duration deadline = reach + kRecoveryTime;
        const Life* own = life_at(router, deadline);
        const Life* theirs = life_at(neighbor, deadline);
        if (own && theirs) compare_at(deadline, {router, neighbor}, *own, *theirs);
      }
    }
  }

  // Whether this process made `version`, and had not replaced it before `time`.
  static bool is_current(const Life& own, AdvertKey key, AdvertVersion version, Duration time) {
    const auto makes_it = [&](const Entry& entry) {
      return entry.stores() && entry.record.port == PortNumber::kNone && entry.key() == key &&
             entry.version() == version;
    };
    const auto made = std::find_if(own.entries.begin(), own.entries.end(), makes_it);
    const auto replaces = [&](const Entry& entry) {
      return entry.stores() && entry.key() == key && entry.time < time;
    };
    return made != own.entries.end() && std::none_of(made + 1, own.entries.end(), replaces);
  }

  void compare_at(Duration deadline, RouterPair pair, const Life& own, const Life& theirs) {
    const RouterId origin = router_id(pair.source);
    const Holdings in_force = theirs.held_after(theirs.entries_until(deadline));
    std::set<AdvertKey> keys{{origin, 0}};
    for (const Holdings& held : {in_force, own.held_after(own.entries_until(deadline - kFloodingTime))}) {
      for (const auto& [key, version] : held) {
        if (key.origin == origin) keys.insert(key);
      }
    }
    for (const AdvertKey key : keys) {
      ++result_.checked;
      const std::optional<AdvertVersion> held = version_in(in_force, key);
      if (held && is_current(own, key, *held, deadline - kFloodingTime)) continue;
      add_violation(result_, evidence_.options, [&] {
        return fmt::format(
            "at {}, 2 s after the restarted {} could reach {}, the latter held {} of its part {}; its newest "
            "was {}",
            seconds_text(deadline), router_text(topology_, pair.source),
            router_text(topology_, pair.destination), version_text(held), key.part,
            version_text(version_in(own.held_after(own.entries_until(deadline)), key)));
      });
    }
  }

  const Evidence& evidence_;
  const Topology& topology_;
  std::map<RouterIndex, std::vector<Life>> lives_;
  PromiseResult result_;
};

}  // namespace

PromiseResult judge_restarts(const Evidence& evidence) { return RestartJudge(evidence).judge(); }

}  // namespace plantain
