#include "core/balance/load_gauge.hpp"

#include <optional>
#include <utility>

#include "core/balance/delivery_log.hpp"
#include "core/balance/price_scale.hpp"

namespace plantain {
namespace {

// A link forgets its learnt rate once traffic has left it, and that traffic must not come back to ask again.
constexpr Duration kToldRateMemory = 60s;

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
  if (std::exchange(probes_passed_, reading.probes_passed) < reading.probes_passed) {
    rate_known_at_ = Instant::min();
    refused_at_probe_ = reading.refused_bytes;
  }
  has_new_statement_ |= std::exchange(stated_rate_, reading.stated_rate) != reading.stated_rate;
  if (is_past_learnt_rate(reading)) return reading.stated_rate;
  if (reading.rate > 0 && (has_price || reading.rate == reading.stated_rate)) {
    rate_known_at_ = now;
    return reading.rate;
  }
  if (has_new_statement_) return reading.stated_rate;
  if (reading.stated_rate > 0) return told_.rate > 0 ? told_.rate : reading.stated_rate;
  const bool is_disproved = told_.fullness_percent > 100 && now > last_refusal_ + kRefusalMemory;
  return now < rate_known_at_ + kToldRateMemory && !is_disproved ? told_.rate : 0;
}

bool LoadGauge::note(LinkReading reading, LinkPrice price, bool is_repriced, Instant now) {
  reading.rate = rate_to_tell(reading, price.steps != 0, now);
  price.rate = static_cast<float>(reading.rate);
  bool is_news = std::abs(price.rate - told_.rate) > told_.rate * 2 * kLoadBand;
  if (reading.rate > 0) {
    history_.add(reading, now);
  } else {
    history_.clear();
  }
  const bool has_count = history_.intervals() > 0;
  if (has_count && history_.has_refused_in_last(1)) last_refusal_ = now;

  std::optional<LinkLoad> load;
  if (has_count) load = news_in(history_, told_.load() / reading.rate);
  const bool is_sudden = load && load->doubt == history_.in_last(1).doubt;
  if (!load && has_count && was_caught_changing_ && history_.intervals() == DeliveryLog::kGlance) {
    const LinkLoad since = history_.in_last(DeliveryLog::kGlance);
    if (std::abs(since.share - told_.load() / reading.rate) > kLoadBand + since.doubt / 2) load = since;
  }
  if (load) {
    price.fullness_percent = percent_of(load->share);
  } else if (!is_repriced) {
    price.fullness_percent = has_count ? percent_of(history_.in_last(history_.intervals()).share) : 0;
  }
  price.is_full = now < last_refusal_ + kRefusalMemory && price.fullness_percent > 100 * load_aimed_at(0);
  is_news |= load || price.is_full != told_.is_full;
  if (!is_repriced && !(is_news && allowance_.spend(now))) return false;
  told_ = price;
  has_new_statement_ = false;
  was_caught_changing_ = is_sudden || is_repriced;
  if (has_count && (load || is_repriced)) history_.keep_last();
  return true;
}

}  // namespace plantain
