#include "core/balance/load_gauge.hpp"

#include <optional>

#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// However its load swings, a link makes this many reports at once, and then one in each such time.
constexpr int kBurstOfReports = 16;
constexpr Duration kTimePerReport = 4s;
// A link forgets its learnt rate once traffic has left it, and that traffic must not come back to ask again.
constexpr Duration kRateMemory = 60s;

// The latest load that differs from `told` beyond chance.
std::optional<LinkLoad> news_in(const LoadHistory& history, double told) {
  for (std::size_t count = 1; count <= history.intervals(); ++count) {
    const LinkLoad load = history.in_last(count);
    const double tolerance = std::max(std::abs(1 - load.share) * LinkPrice::kCoarseness, kLoadBand);
    if (std::abs(load.share - told) > tolerance + load.doubt) return load;
  }
  return std::nullopt;
}

}  // namespace

// A busy host makes sound links learn rates for a moment. One that has had no price is not worth a report.
double LoadGauge::rate_to_tell(const LinkReading& reading, bool has_price, Instant now) {
  if (reading.rate > 0 && (has_price || reading.rate == reading.stated_rate)) {
    rate_known_at_ = now;
    return reading.rate;
  }
  if (reading.stated_rate > 0) return told_.rate > 0 ? told_.rate : reading.stated_rate;
  const bool is_disproved = told_.fullness_percent > 100 && now > last_refusal_ + kRefusalMemory;
  return now < rate_known_at_ + kRateMemory && !is_disproved ? told_.rate : 0;
}

bool LoadGauge::may_tell(Instant now) {
  if (rested_at_ > now + kBurstOfReports * kTimePerReport) return false;
  rested_at_ = std::max(rested_at_, now) + kTimePerReport;
  return true;
}

bool LoadGauge::note(LinkReading reading, LinkPrice price, bool is_repriced, Instant now) {
  reading.rate = rate_to_tell(reading, price.steps != 0, now);
  price.rate = static_cast<float>(reading.rate);
  bool is_news = std::abs(price.rate - told_.rate) > told_.rate * 2 * kLoadBand;
  if (reading.rate > 0) history_.add(reading, now);
  const bool has_count = reading.rate > 0 && history_.intervals() > 0;
  if (has_count && history_.has_refused_in_last(1)) last_refusal_ = now;

  std::optional<LinkLoad> load;
  if (has_count) load = news_in(history_, told_.load() / reading.rate);
  if (load) {
    price.fullness_percent = percent_of(load->share);
  } else if (!is_repriced) {
    price.fullness_percent = has_count ? percent_of(history_.in_last(history_.intervals()).share) : 0;
  }
  price.is_full = now < last_refusal_ + kRefusalMemory && price.fullness_percent > 100 * load_aimed_at(0);
  is_news |= load || price.is_full != told_.is_full;
  if (!is_repriced && !(is_news && may_tell(now))) return false;
  told_ = price;
  if (load) history_.keep_last();
  return true;
}

}  // namespace plantain
