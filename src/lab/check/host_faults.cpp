#include "lab/check/host_faults.hpp"

#include <fmt/format.h>

#include <map>

#include "lab/check/starved_hosts.hpp"
#include "lab/scenario/network_state.hpp"

namespace plantain {
namespace {

// A fault lies between two pulses, and the second may be late.
constexpr Duration kPulseDoubt = 2 * kLabPulseInterval;

// One start of the lab on a host.
struct LabLife {
  Spell heard{Duration::max(), Duration::min()};  // By anyone.
  const HostStats* stats = nullptr;               // If it finished.
  std::vector<Spell> freezes;
};

std::vector<Spell> silences_of(const HostStats& hearer, std::size_t host, Duration life, Spell within) {
  std::vector<Spell> silences;
  const auto add_until = [&](Duration to) {
    to = std::min(to, within.to);
    if (to - within.from >= kShortestHostFault) silences.push_back({within.from, to});
  };
  for (const Contact& contact : hearer.contacts) {
    if (contact.host != host || contact.life != life) continue;
    add_until(contact.sent.from);
    within.from = std::max(within.from, contact.sent.to);
  }
  add_until(within.to);
  return silences;
}

class FaultFinder {
 public:
  FaultFinder(Run& run, std::span<const std::size_t> host_of) : run_(run), host_of_(host_of) {
    for (const HostRun& host : run.hosts) {
      if (!host.stats) continue;
      for (const Contact& contact : host.stats->contacts) {
        LabLife& life = lives_[contact.host][contact.life];
        life.heard = {
            contact.life == 0s ? 0s : std::max(contact.life, std::min(life.heard.from, contact.sent.from)),
            std::max(life.heard.to, contact.sent.to)};
        if (contact.host == host.host) life.stats = &*host.stats;
      }
    }
  }

  void find_all() {
    for (auto& [host, lives] : lives_) follow(host, lives);
    std::map<std::pair<std::size_t, std::size_t>, std::vector<LinkIndex>> links_between;
    for (LinkIndex link = 0; const TopologyLink& ends : run_.scenario.topology.links())
      links_between[std::minmax(host_of_[ends.a], host_of_[ends.b])].push_back(link++);

    std::size_t pairs = 0;
    Spell span{Duration::max(), Duration::min()};
    for (const auto& [hosts, links] : links_between) {
      if (hosts.first == hosts.second) continue;
      std::vector<Spell> cuts;
      add_cuts(hosts.first, hosts.second, cuts);
      add_cuts(hosts.second, hosts.first, cuts);
      pairs += !cuts.empty();
      for (const Spell& cut : joined_spells(std::move(cuts), 0s)) {
        span = {std::min(span.from, cut.from), std::max(span.to, cut.to)};
        for (const LinkIndex link : links)
          add_spell({.link = LinkEnd{link}}, EventKind::kPartition, EventKind::kHeal, cut);
      }
    }
    if (pairs == 0) return;
    run_.findings.push_back(
        fmt::format("{} pairs of hosts were cut off from each other between {:.2f} and {:.2f} s", pairs,
                    to_seconds(span.from), to_seconds(span.to)));
  }

 private:
  void add(Event event, EventKind kind, Duration at, Duration doubt = kPulseDoubt) {
    event.kind = kind;
    event.at = std::max(at, Duration{});
    event.doubt = doubt;
    run_.outside_events.push_back(std::move(event));
  }

  void add_spell(const Event& target, EventKind begins, EventKind ends, Spell spell) {
    add(target, begins, spell.from);
    if (spell.to < run_.scenario.duration) add(target, ends, spell.to - kPulseDoubt);
  }

  void note(std::size_t host, std::string_view what, Duration at) {
    run_.findings.push_back(fmt::format("host {} {} at {:.2f} s", host, what, to_seconds(at)));
  }

  void follow(std::size_t host, std::map<Duration, LabLife>& lives) {
    std::vector<RouterIndex> routers;
    for (RouterIndex router = 0; router < host_of_.size(); ++router) {
      if (host_of_[router] == host) routers.push_back(router);
    }
    lives.try_emplace(0s, LabLife{.heard = {}});
    for (auto each = lives.begin(); each != lives.end(); ++each) {
      auto& [began, life] = *each;
      if (began > 0s) start_again(host, routers, {began, life.heard.from});
      if (life.stats != nullptr) life.freezes = silences_of(*life.stats, host, began, life.heard);
      for (const Spell& freeze : life.freezes) {
        note(host, fmt::format("froze for {:.2f} s", to_seconds(freeze.to - freeze.from)), freeze.from);
        for (const RouterIndex router : routers)
          add_spell({.router = router}, EventKind::kPause, EventKind::kResume, freeze);
      }
      // One that was heard to the end has no excuse for missing records.
      if (life.stats != nullptr || life.heard.to >= run_.scenario.duration) continue;
      lose(host, routers,
           {life.heard.to, std::next(each) == lives.end() ? Duration::max() : std::next(each)->first});
    }
  }

  void lose(std::size_t host, const std::vector<RouterIndex>& routers, Spell down) {
    note(host, "was lost", down.from);
    for (const RouterIndex router : routers) add({.router = router}, EventKind::kCrash, down.from);
    // Nobody played these.
    for (const Event& event : run_.scenario.events) {
      if (event.kind == EventKind::kRestart && event.router && host_of_[*event.router] == host &&
          down.from <= event.at && event.at < down.to)
        add({.router = event.router}, EventKind::kCrash, event.at, 0s);
    }
  }

  void start_again(std::size_t host, const std::vector<RouterIndex>& routers, Spell launch) {
    note(host, "came back", launch.from);
    NetworkState state(run_.scenario);
    for (const Event& event : run_.scenario.events) {
      if (event.at < launch.from) state.apply(event);
    }
    for (const RouterIndex router : routers) {
      const RunState wanted = state.router(router).run;
      if (wanted != RunState::kStopped)
        add({.router = router}, EventKind::kRestart, launch.from, launch.to - launch.from);
      if (wanted == RunState::kPaused) add({.router = router}, EventKind::kPause, launch.from);
    }
  }

  // When `hearer` heard nothing from `sender`, though both were running.
  void add_cuts(std::size_t hearer, std::size_t sender, std::vector<Spell>& cuts) {
    for (const auto& [own_start, own] : lives_[hearer]) {
      if (own.stats == nullptr) continue;
      for (const auto& [began, other] : lives_[sender]) {
        const Spell within{std::max(own.heard.from, other.heard.from),
                           std::min(own.heard.to, other.heard.to)};
        for (const Spell& silence : silences_of(*own.stats, sender, began, within)) {
          Duration unexplained = silence.to - silence.from;
          for (const LabLife* life : {&own, &other}) {
            for (const Spell& freeze : life->freezes) unexplained -= silence.overlap(freeze);
          }
          if (unexplained >= kShortestHostFault) cuts.push_back(silence);
        }
      }
    }
  }

  Run& run_;
  std::span<const std::size_t> host_of_;
  std::map<std::size_t, std::map<Duration, LabLife>> lives_;  // By host, and by when they began.
};

}  // namespace

void find_host_faults(Run& run, std::span<const std::size_t> host_of) {
  FaultFinder(run, host_of).find_all();
}

}  // namespace plantain
