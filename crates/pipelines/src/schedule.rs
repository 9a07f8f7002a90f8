//! When a pipeline runs by itself. Times are Unix seconds.

use croner::Cron;
use croner::parser::{CronParser, FixedTimeRule};
use jiff::tz::{TimeZone, TimeZoneDatabase};
use jiff::{Timestamp, ZonedDateTime};

#[derive(Clone, Debug)]
pub struct Schedule {
    /// It differs if the times do.
    pub name: String,
    cron: Cron,
    zone: String,
}

/// The machine's rules are renewed with it, so they come before the built-in ones.
pub(crate) fn zone_named(name: &str) -> Option<TimeZone> {
    jiff::tz::db().get(name).or_else(|_| TimeZoneDatabase::bundled().get(name)).ok()
}

impl Schedule {
    pub(crate) fn new(text: &str, zone: &str) -> crate::Result<Self> {
        let wrong = |why: &dyn std::fmt::Display| format!("`schedule` is cron, as in \"0 3 * * *\": {why}");
        if !text.starts_with('@') && text.split_whitespace().count() != 5 {
            return Err(wrong(&"it has five fields"));
        }
        let parser = CronParser::builder().fixed_time_rule(FixedTimeRule::NoWildcard).build();
        let cron = parser.parse(text).map_err(|error| wrong(&error))?;
        let schedule = Self { name: format!("{text} {zone}"), cron, zone: zone.into() };
        schedule.next_after(0).map(|_| schedule).ok_or_else(|| wrong(&"that day never comes"))
    }

    fn local(&self, time: i64) -> Option<ZonedDateTime> {
        Some(Timestamp::from_second(time).ok()?.to_zoned_datetime(zone_named(&self.zone)?))
    }

    pub fn next_after(&self, time: i64) -> Option<i64> {
        self.cron.find_next_occurrence(&self.local(time)?, false).ok().map(|next| next.timestamp().as_second())
    }

    /// The last that isn't later. It is found by searching forwards, so that the two agree where clocks change.
    pub fn latest_at(&self, time: i64) -> Option<i64> {
        let spans = std::iter::successors(Some(60_i64), |span| (*span < time).then_some(span * 2));
        let first = spans.filter_map(|span| self.next_after(time - span)).find(|&next| next <= time)?;
        std::iter::successors(Some(first), |&last| self.next_after(last).filter(|&it| last < it && it <= time)).last()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixed_times_come_once_on_the_days_when_clocks_change() {
        let first = "2027-01-01T00:00:00+01:00".parse::<Timestamp>().unwrap().as_second();
        for (text, daily) in [("30 2 * * *", 1), ("30 2,14 * * *", 2)] {
            let schedule = Schedule::new(text, "Europe/Berlin").unwrap();
            let times = std::iter::successors(schedule.next_after(first), |&time| schedule.next_after(time + 1));
            let year = Vec::from_iter(times.take_while(|&time| time < first + 365 * 86_400));
            assert_eq!((year.len(), year[0] - first), (365 * daily, 9000));
            for pair in year.windows(2) {
                let latest = [pair[0] + 4000, pair[1] - 1, pair[1]].map(|time| schedule.latest_at(time).unwrap());
                assert_eq!(latest, [pair[0], pair[0], pair[1]]);
            }
        }
    }

    #[test]
    fn the_built_in_rules_have_the_changes_of_2026() {
        let winter = "2027-01-10T12:00:00Z".parse::<Timestamp>().unwrap();
        let hours = |name| TimeZoneDatabase::bundled().get(name).unwrap().to_offset(winter).seconds() / 3600;
        assert_eq!(["America/Vancouver", "Africa/Casablanca"].map(hours), [-7, 0]);
    }
}
