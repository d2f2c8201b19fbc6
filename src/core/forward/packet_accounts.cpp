#include "core/forward/packet_accounts.hpp"

namespace plantain {

void PacketAccounts::set_sampler(std::shared_ptr<PacketSampler> sampler) {
  sampler_ = std::move(sampler);
  is_watched_ = observer_ != nullptr || sampler_;
  gap_ = sampler_ ? sampler_->draw_gap() : 0;
  seen_ = 0;
}

void PacketAccounts::settle_frame(const Record& record, const TcpFrame& frame, Arrival arrival,
                                  PortNumber port) {
  if (is_watched_) {
    if (observer_ == nullptr && seen_ + frame.segments() < gap_) {
      seen_ += frame.segments();
    } else {
      frame.for_each_record(record, [&](Record& each) { watch(each, arrival, {port}); });
    }
  }
  count_out(port, frame.segment_size(), frame.segments());
}

void PacketAccounts::count_decision_for_rest(const RecordHeader& before, const Record& record,
                                             const TcpFrame& frame) {
  const std::size_t rest = frame.segments() - 1;
  const unsigned new_flags = record.header.flags & ~before.flags;
  if ((new_flags & RecordHeader::kCompleted) != 0) counters_.packets[PacketTotal::kCompleted].add(rest);
  if ((new_flags & RecordHeader::kRerouted) != 0) counters_.packets[PacketTotal::kRerouted].add(rest);
  if (record.path_id.size() != before.stamp.id_size)
    counters_.packets[PacketTotal::kStampedInTransit].add(rest);
  if (record.header.mark != before.mark) counters_.downgrades[Downgrade{record.header.mark}].add(rest);
}

void PacketAccounts::observe(Record record, Arrival arrival, Decision decision) {
  if (sampler_ && seen_ == gap_) {
    sampler_->take({record.payload, arrival.port, decision.port, decision.drop, arrival.is_taken_back,
                    std::exchange(seen_, 0)});
    gap_ = sampler_->draw_gap();
  }
  if (observer_ == nullptr) return;
  PacketEvent event{record.payload, record.header.egress, arrival.port, decision.port, decision.drop};
  event.to = {record.header.to_router, record.header.to_port};
  if (table_.mode == Mode::kMultipath) {
    event.path_id = record.path_id;
    event.is_stamped_here = record.is_stamped_here();
    event.is_completed_here = is_completed_here(record);
  }
  event.mark_in = arrival.mark;
  event.mark_out = Downgrade{record.header.mark};
  event.is_taken_back = arrival.is_taken_back;
  event.is_rerouted = (record.header.flags & RecordHeader::kRerouted) != 0;
  observer_->observe(event);
}

}  // namespace plantain
