//! When a pipeline runs by itself.

use chrono::DateTime;
use chrono_tz::Tz;
use croner::Cron;

#[derive(Clone, Debug)]
pub struct Schedule {
    /// It differs if the times do.
    pub name: String,
    cron: Cron,
    zone: Tz,
}

impl Schedule {
    pub(crate) fn new(text: &str, zone: Tz) -> crate::Result<Self> {
        let wrong = |why: &dyn std::fmt::Display| format!("`schedule` is cron, as in \"0 3 * * *\": {why}");
        if !text.starts_with('@') && text.split_whitespace().count() != 5 {
            return Err(wrong(&"it has five fields"));
        }
        let schedule =
            Self { name: format!("{text} {zone}"), cron: text.parse().map_err(|error| wrong(&error))?, zone };
        schedule.next_after(0).map(|_| schedule).ok_or_else(|| wrong(&"that day never comes"))
    }

    /// In Unix seconds.
    pub fn next_after(&self, time: i64) -> Option<i64> {
        let start = DateTime::from_timestamp(time, 0)?.with_timezone(&self.zone);
        self.cron.find_next_occurrence(&start, false).ok().map(|next| next.timestamp())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_daily_time_comes_once_on_the_days_when_clocks_change() {
        let schedule = Schedule::new("30 2 * * *", chrono_tz::Europe::Berlin).unwrap();
        let first = DateTime::parse_from_rfc3339("2027-01-01T00:00:00+01:00").unwrap().timestamp();
        let times = std::iter::successors(schedule.next_after(first), |&time| schedule.next_after(time + 1));
        let year = Vec::from_iter(times.take_while(|&time| time < first + 365 * 86_400));
        assert_eq!((year.len(), year[0] - first), (365, 9000));
    }
}
