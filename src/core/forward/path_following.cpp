#include "core/forward/path_following.hpp"

#include "core/forward/ip_packet.hpp"
#include "core/forward/path_table.hpp"
#include "core/wire/path_id.hpp"

namespace plantain {

static_assert(sizeof(RecordHeader) + kMaxPathIdSize + kCustomerMtu + kMaxHops * kTrailHopSize <=
              kMaxRecordSize);

ByteView path_for(ByteView ip_packet, RouterId egress, const PathTable& paths) {
  const PathGroup* group = paths.group(egress);
  return group != nullptr ? group->id(group->path_for(flow_hash(ip_packet))) : ByteView{};
}

}  // namespace plantain
