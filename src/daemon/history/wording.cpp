#include "daemon/history/wording.hpp"

#include <fmt/format.h>

#include "core/linkstate/link_advice.hpp"

namespace plantain {
namespace {

std::string why_down(const LinkNews& news, const std::string& near, const std::string& far) {
  switch (news.cause) {
    case LinkCause::kCarrierLost:
      return near + " lost its carrier";
    case LinkCause::kNeighborRestarted:
      return far + " has stopped, or is opening a new session, as after a restart";
    case LinkCause::kNeighborLeft:
      return far + " stopped, or its port was removed or edited";
    case LinkCause::kNeighborGaveUp:
      return fmt::format("{} got no answer from {}, as when that is paused", far, near);
    case LinkCause::kReconfigured:
      return fmt::format("the port of {} was removed or edited", near);
    default:
      if (news.was == LinkGrade::kSuspect || news.cause == LinkCause::kSilence) return far + " stayed silent";
      // Loss makes a link slow to be suspected, so silence may withdraw a lossy one without that step.
      return near + (news.was == LinkGrade::kLossy ? " withdrew it"
                                                   : " withdrew it, as for a lost carrier or a removed port");
  }
}

std::string why_worse(const LinkNews& news, const std::string& near, const std::string& far) {
  if (news.is_late) return "this is late news, from a router that has just restarted or been cut off";
  if (news.is == LinkGrade::kDown) return why_down(news, near, far);
  if (news.is == LinkGrade::kDrained) return near + " keeps traffic off it";
  if (news.is == LinkGrade::kSuspect) {
    constexpr std::array<std::string_view, kFailureProofs> kProofs{
        "", ", which still answers by a way round, so the link is cut",
        ", and other neighbours have lost it too"};
    return fmt::format("{} gets no answer from {}{}", near, far, kProofs.at(raw(news.proof)));
  }
  if (news.loss_degree > 0) return fmt::format("it loses 1% or more of what {} sends", near);
  if (news.cause == LinkCause::kHeldDown) return near + " holds it down, since it keeps failing";
  return near + " keeps it as a last resort, since it keeps failing or its rate has fallen";
}

Wording word(const LinkNews& news, const Names& names) {
  const bool needs_cause = news.is > news.was || (news.is_late && news.is >= LinkGrade::kSuspect) ||
                           (news.is == LinkGrade::kLossy && news.cause != LinkCause::kNone);
  return {fmt::format("link_{}", to_string(news.is)),
          fmt::format("link {} is {}", names.link(news.near, news.far), to_string(news.is)),
          needs_cause ? why_worse(news, names.router(news.near.router), names.router(news.far.router))
                      : fmt::format("it was {}", to_string(news.was))};
}

Wording word(const CostNews& news, const Names& names) {
  const std::string link = names.link(news.near, news.far, "->");
  if (news.is == kDearerCost)
    return {"link_shrunk", fmt::format("link {} is avoided", link),
            "it has shrunk or loses traffic, so default routes leave it"};
  return {"link_cost", fmt::format("link {} costs {}", link, news.is),
          news.was == kDearerCost ? "it was avoided" : fmt::format("it cost {}", news.was)};
}

Wording word(const LoadNews& news, const Names& names) {
  const std::string link = names.link(news.near, news.far, "->");
  if (!news.is_full) return {"link_not_full", fmt::format("link {} is no longer full", link)};
  return {"link_full", fmt::format("link {} is full", link),
          fmt::format("it is offered {}{}% of {:.1f} Mbit/s, so {} drops or marks packets",
                      news.offered_percent == UINT8_MAX ? "over " : "", news.offered_percent,
                      news.rate * 8 / 1e6, names.router(news.near.router))};
}

Wording word(const RouterNews& news, const Names& names) {
  const auto say = [name = names.router(news.router)](const char* kind, const char* what,
                                                      const char* why = "") {
    return Wording{kind, fmt::format("{} {}", name, what), why};
  };
  using enum RouterNews::Kind;
  switch (news.kind) {
    case kJoined:
      return say("router_joined", "joined the network");
    case kStopped:
      return say("router_stopped", "stopped", "it was told to, and said goodbye");
    case kRestarted:
      return say("router_restarted", "restarted");
    case kRetired:
      return say("router_retired", "was retired");
    case kUpgraded:
      return say("router_upgraded", "now runs multipath");
    case kMadeLegacy:
      return say("router_legacy", "now runs as a legacy router");
    case kDrained:
      return say("router_drained", "is drained", "by an operator, or since it is stopping");
    case kUndrained:
      return say("router_undrained", "is no longer drained");
    case kPrefixesDrained:
      return say("prefixes_drained", "made its prefixes a last resort");
    case kPrefixesUndrained:
      return say("prefixes_undrained", "no longer makes its prefixes a last resort");
    case kPrefixesWithheld:
      return say("prefixes_withheld", "withholds all its prefixes", "its TUN device is down");
    case kPrefixesReleased:
      return say("prefixes_released", "no longer withholds its prefixes");
    case kCircuitDown:
      return say("circuit_down", "withdrew the prefixes of a circuit", "its interface is down");
    case kCircuitUp:
      return say("circuit_up", "no longer withdraws the prefixes of a circuit");
    case kStarted:
      return say("router_started", "started", "it knows nothing of earlier events");
    case kReloaded:
      return say("reloaded", "reloaded its configuration");
    case kReloadedOnTrial:
      return say("reloaded_on_trial", "reloaded its configuration", "that is undone unless confirmed");
    case kReloadConfirmed:
      return say("reload_confirmed", "keeps its new configuration", "it was confirmed");
    case kReloadUndone:
      return say("reload_undone", "went back to its earlier configuration", "a reload was not confirmed");
  }
  return {};
}

Wording word(const PrefixNews& news, const Names& names) {
  const char* kind = news.gained < 0 ? "prefix_withdrawn" : "prefix_advertised";
  const std::string router = names.router(news.router);
  const int count = std::abs(news.gained);
  if (!news.prefix)
    return {kind, fmt::format("{} changed many prefixes, and has {} {}", router, count,
                              news.gained < 0 ? "fewer" : "more")};
  return {kind, fmt::format("prefix {}{} {} by {}", to_string(*news.prefix),
                            count > 1 ? fmt::format(" and {} more were", count - 1) : " was",
                            news.gained < 0 ? "withdrawn" : "advertised", router)};
}

Wording word(const ReachNews& news, const Names& names) {
  const std::string routers =
      fmt::format("{} {}", names.routers(news.named(), news.count), news.count > 1 ? "are" : "is");
  if (news.is_reachable) return {"reachable", routers + " reachable again"};
  return {"unreachable", routers + " unreachable",
          news.count > 1 ? "the network is partitioned" : "no link to it is left"};
}

std::string_view why(const LossSpell& spell) {
  if (spell.had_silent_link && spell.reason == LossReason(PacketDrop::kQueueFull))
    return "their link had fallen silent, so its queue overflowed";
  if (spell.had_silent_link && spell.reason == LossReason(PacketDrop::kUnacknowledged))
    return "their link failed under them; some may have arrived";
  return explain(spell.reason);
}

}  // namespace

Wording word(const NetworkEvent::News& news, const Names& names) {
  return std::visit([&](const auto& specific) { return word(specific, names); }, news);
}

Wording word(const LossSpell& spell) {
  const char* verb = std::holds_alternative<Downgrade>(spell.reason) ? "downgraded" : "dropped";
  const auto seconds = std::chrono::round<std::chrono::seconds>(spell.last - spell.first).count();
  return {verb,
          fmt::format("{} {} {}{} as {}{}", verb, spell.packets,
                      std::holds_alternative<IoEvent>(spell.reason) ? "message" : "packet",
                      spell.packets == 1 ? "" : "s", to_string(spell.reason),
                      seconds > 0 ? fmt::format(" over {} s", seconds) : ""),
          std::string(why(spell))};
}

}  // namespace plantain
