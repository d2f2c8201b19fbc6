#include "daemon/history/loss_log.hpp"

namespace plantain {
namespace {

std::string_view meaning(PacketDrop reason) {
  using enum PacketDrop;
  switch (reason) {
    case kMalformedRecord:
      return "a neighbour sent nonsense";
    case kIncomplete:
      return "the link that they came by lost a part of each";
    case kMalformedIp:
      return "they are no sound IP packets";
    case kTooBig:
      return "they exceed the MTU, and may not be fragmented";
    case kTtlExpired:
      return "their TTL ran out";
    case kForeignSource:
      return "their source is not in this router's prefixes";
    case kNoPrefix:
      return "no router advertises their destination";
    case kNoRoute:
      return "their egress was cut off while they were on their way";
    case kPortDown:
      return "their next link had just gone down";
    case kTrail:
      return "routes were changing, and their only way on led back";
    case kHopLimit:
      return "they had made 255 hops";
    case kForeignDestination:
      return "this router no longer has their destination";
    case kUnroutable:
      return "no router forwards from or to such an address";
    case kHandedBack:
      return "the host routed them back after this router had delivered them";
    case kQueueFull:
      return "their link is full";
    case kUnacknowledged:
      return "their link gave them up, as a lossy one does; some may have arrived";
    case kTooLate:
      return "lossy links, failing ones or stalled routers had cost them a second";
    case kUnreachable:
      return "their destination's router is cut off, or has crashed";
    case kRestarting:
      return "their destination's router, or this one, has stopped or is starting";
    default:
      return {};
  }
}

std::string_view meaning(Downgrade reason) {
  using enum Downgrade;
  switch (reason) {
    case kOffPath:
      return "legacy routers had taken them off their path";
    case kPortDown:
      return "their path's next link had failed";
    case kRevisit:
      return "their path led back to a router that they had visited";
    case kWrongHash:
      return "their path's ports now lead to other routers";
    case kMalformedId:
      return "their path ID made no sense";
    case kStretchBlocked:
      return "a link further along their path had failed";
    default:
      return {};
  }
}

std::string_view meaning(IoEvent reason) {
  using enum IoEvent;
  switch (reason) {
    case kSocketOverflow:
      return "this router was too slow for its links; their senders repair what they can";
    case kAccessOverflow:
      return "this router was too slow for its customers";
    case kSendFailed:
      return "the host refused to send them; their links repair what they can";
    case kDeliveryFailed:
      return "the host refused to take them";
    case kTunMalformed:
      return "the TUN device's offload header made no sense";
    case kUnderlayRefused:
      return "they are links' own datagrams, routed into the network";
    case kStale:
      return "they had waited too long for this router, which was paused or overloaded";
    default:
      return {};
  }
}

}  // namespace

std::string_view to_string(const LossReason& reason) {
  return std::visit([](auto specific) { return to_string(specific); }, reason);
}

std::string_view group_of(const LossReason& reason) {
  return std::array{"drops", "downgrades", "io"}.at(reason.index());
}

std::string_view explain(const LossReason& reason) {
  return std::visit([](auto specific) { return meaning(specific); }, reason);
}

}  // namespace plantain
