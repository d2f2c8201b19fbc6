#include "daemon/status/event_log.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "common/input/input_error.hpp"
#include "core/wire/datagram.hpp"

namespace plantain {
namespace {

// A failed link keeps its packets for a second, and they are counted up to a second later.
constexpr Duration kLossesAfterFailure = 3s;

// `describe` is called only if the line will be written.
template <typename Describe>
void log_within(LogBudget& budget, Instant now, spdlog::level::level_enum level, Describe describe) {
  if (!spdlog::should_log(level) || !budget.allows(now)) return;
  const std::uint64_t refused = budget.take_refused();
  spdlog::log(level, "{}{}", describe(),
              refused == 0 ? "" : fmt::format(" [{} such lines left out]", refused));
}

std::string summarize(const LinkStats& stats) {
  const auto gauge = [&](LinkGauge name) { return static_cast<double>(stats.gauges(name)); };
  return fmt::format(
      "sending {:.1f} Mbit/s, round trip {:.1f} ms, queue {:.1f} ms, loss {:.1f}%; so far {} repairs, {} "
      "queue "
      "drops, {} marks",
      gauge(LinkGauge::kSentBytesPerSecond) * 8 / 1e6, gauge(LinkGauge::kRoundTripMicroseconds) / 1e3,
      gauge(LinkGauge::kQueueMicroseconds) / 1e3, gauge(LinkGauge::kLossPerMillion) / 1e4,
      stats.events(LinkEvent::kRepairs), stats.events(LinkEvent::kQueueDrops),
      stats.events(LinkEvent::kQueueMarks));
}

std::string explain(const DatagramRejected& rejection) {
  switch (rejection.reason) {
    case Rejection::kMalformed:
      return "it is malformed";
    case Rejection::kWrongVersion:
      return fmt::format("it has wire version {}, and this router speaks version {}", rejection.wire_version,
                         kWireVersion);
    case Rejection::kUnknownSender:
      return "no port has this neighbor; check `neighbor` and `neighbor_port` at both ends";
    case Rejection::kUnknownKey:
      return "it is signed with a key id that this router does not have, or that is not in the port's "
             "`key_ids`";
    case Rejection::kBadTag:
      return "its tag is wrong; check that both ends have the same secret";
    case Rejection::kStaleSession:
      return "it belongs to an earlier session";
    case Rejection::kReplay:
      return "it was seen before";
    case Rejection::kUnprovenOffer:
      return "it offers a session, and has yet to prove that it is not a recording";
    case Rejection::kWrongNeighbor:
      return "it is from another router than the port's `neighbor_id`";
    case Rejection::kOldRelease:
      return "that router runs a release older than 0.10.0, so the link stays down; upgrade it";
    case Rejection::kRelayed:
      return "it was sent to another address than it reached; if a relay or a NAT is meant to lie between "
             "the two routers, give either port a `neighbor_id`";
  }
  return {};
}

}  // namespace

bool LogBudget::allows(Instant now) {
  const Instant spent_until = std::max(spent_until_, now) + interval_;
  if (spent_until > now + burst_ * interval_) {
    ++refused_;
    return false;
  }
  spent_until_ = spent_until;
  return true;
}

std::uint64_t LogBudget::take_refused() { return std::exchange(refused_, 0); }

std::string EventLog::label_of(PortNumber port, RouterId neighbor) const {
  std::vector<std::string> words;
  if (const std::string name = names_.name_of(neighbor); !name.empty()) words.push_back("to " + name);
  if (std::string text = names_.description_of({.port = port}); !text.empty())
    words.push_back(std::move(text));
  return words.empty() ? "" : printable(fmt::format(" [{}]", fmt::join(words, ": ")));
}

bool EventLog::was_silent(PortNumber port, Instant now) const {
  return std::ranges::any_of(full_links_, [&](const auto& link) {
    return (port == PortNumber::kNone || port == link.first) &&
           (link.second.is_suspect || now < link.second.failed_at + kLossesAfterFailure);
  });
}

void EventLog::note(const ReachNews& news, Instant now) {
  log_within(reach_changes_, now, news.is_reachable ? spdlog::level::info : spdlog::level::warn,
             [&] { return word(news, names_).line(); });
}

void EventLog::note(const LossSpell& spell, Instant now) {
  if (std::holds_alternative<Downgrade>(spell.reason)) return;
  log_within(losses_.try_emplace(spell.reason, 5, 60s).first->second, now, spdlog::level::warn, [&] {
    return word(spell).line() +
           (spell.samples.empty() ? "" : fmt::format(" [such as {}]", names_.packet(spell.samples[0])));
  });
}

void EventLog::look_for_full_links(const std::map<PortNumber, LinkStats>& links, Instant now) {
  for (const auto& link : links) {
    const CounterSet<LinkEvent>& events = link.second.events;
    const std::uint64_t signalled = events(LinkEvent::kQueueDrops) + events(LinkEvent::kQueueMarks);
    FullLink& full = full_links_[link.first];
    const bool has_failed = std::exchange(full.has_failed, full.is_suspect);
    if (std::exchange(full.signalled, signalled) == signalled || has_failed) continue;
    log_within(full.budget, now, spdlog::level::warn, [&] {
      return fmt::format("port {} is full: {}{}", raw(link.first), summarize(link.second),
                         label_of(link.first, full.neighbor));
    });
  }
}

void EventLog::record(const LinkStateEvent& event, Instant now) {
  std::visit([&](const auto& specific) { note(specific, now); }, event);
}

namespace {

// What the cause leaves unsaid.
std::string_view explain(const LinkChanged& change) {
  if (change.cause != LinkCause::kLoss && change.cause != LinkCause::kSilence) return "";
  switch (change.reason) {
    case HealthReason::kLossWhileFull:
      return "; it is full, but loses more than that explains";
    case HealthReason::kClassShutOut:
      return "; one class gets no answer while others do";
    case HealthReason::kLaneShutOut:
      return "; one worker gets no answer while others do";
    case HealthReason::kWitnessed:
      return "; the neighbour still answers by a way round, so the fault is the link's";
    case HealthReason::kNeighborLost:
      return "; other routers have lost that neighbour too";
    default:
      return "";
  }
}

}  // namespace

void EventLog::note(const LinkChanged& change, Instant now) {
  FullLink& full = full_links_[change.port];
  full.neighbor = change.neighbor;
  const bool is_silent = change.to != LinkStatus::kUp && change.to != LinkStatus::kLossy;
  full.is_suspect = change.to == LinkStatus::kSuspect;
  if (is_silent && change.from >= LinkStatus::kUp) {
    full.has_failed = true;
    full.failed_at = now;
  }
  // An operator who stops this router or removes a port needs no warning of it.
  const bool good = change.to == LinkStatus::kUp || change.to == LinkStatus::kSyncing ||
                    change.cause == LinkCause::kReconfigured || change.cause == LinkCause::kStopping;
  log_within(link_changes_, now, good ? spdlog::level::info : spdlog::level::warn, [&] {
    return fmt::format("port {} to router {}: {} -> {}{}{}{}{}", raw(change.port), raw(change.neighbor),
                       to_string(change.from), to_string(change.to),
                       change.cause == LinkCause::kNone ? "" : fmt::format(" ({})", to_string(change.cause)),
                       change.to == LinkStatus::kLossy ? ": " + summarize(read_stats_(change.port)) : "",
                       explain(change), label_of(change.port, change.neighbor));
  });
}

void EventLog::note(const DatagramRejected& rejection, Instant now) {
  ++counts_.rejected[raw(rejection.reason)];
  // Any restart, and any underlay that duplicates, gives a few of these.
  const bool ordinary = rejection.reason == Rejection::kStaleSession ||
                        rejection.reason == Rejection::kReplay ||
                        rejection.reason == Rejection::kUnprovenOffer;
  if (rejection.reason == Rejection::kWrongNeighbor) return;  // Its own event says more.
  log_within(
      rejections_[raw(rejection.reason)], now, ordinary ? spdlog::level::debug : spdlog::level::warn, [&] {
        return fmt::format("refused a datagram from {}: {}", to_string(rejection.sender), explain(rejection));
      });
}

void EventLog::note(const AdvertStored& /*stored*/, Instant /*now*/) { ++counts_.adverts_stored; }

void EventLog::note(const AdvertSent& /*sent*/, Instant /*now*/) { ++counts_.adverts_sent; }

void EventLog::note(const DuplicateId& /*duplicate*/, Instant now) {
  log_within(duplicates_, now, spdlog::level::err, [] {
    return "duplicate id: another running router has this router's id; give one of them a new id";
  });
}

void EventLog::note(const DataBlocked& blocked, Instant now) {
  log_within(link_changes_, now, spdlog::level::warn, [&] {
    return fmt::format(
        "port {} to router {}: link state gets through but data does not, so the link stays out of use; "
        "check "
        "that UDP to {} is allowed, and the same the other way{}",
        raw(blocked.port), raw(blocked.neighbor), to_string(blocked.data_address),
        label_of(blocked.port, blocked.neighbor));
  });
}

void EventLog::note(const KeysUnanswered& keys, Instant now) {
  if (!unanswered_keys_.try_emplace(keys.port, 1, 10s).first->second.allows(now)) return;
  spdlog::warn(
      "port {} will go down: since its keys changed, no hello is answered; check that router {} has key {}, "
      "and signs with a key that this port has{}",
      raw(keys.port), raw(keys.neighbor), raw(keys.signing), label_of(keys.port, keys.neighbor));
}

void EventLog::note(const WrongNeighbor& wrong, Instant now) {
  log_within(rejections_[raw(Rejection::kWrongNeighbor)], now, spdlog::level::warn, [&] {
    return fmt::format(
        "port {} refused router {}, since its `neighbor_id` is {}; check that and the wiring{}",
        raw(wrong.port), raw(wrong.heard), raw(wrong.named), label_of(wrong.port, wrong.heard));
  });
}

void EventLog::note(const PortRewired& rewired, Instant now) {
  ++counts_.ports_rewired;
  log_within(rewirings_, now, spdlog::level::warn, [&] {
    return fmt::format(
        "port {} was rewired from router {} to router {}; it stays down until old path IDs have gone{}",
        raw(rewired.port), raw(rewired.was), raw(rewired.is), label_of(rewired.port, rewired.is));
  });
}

}  // namespace plantain
