# page-path-blames-producer

Status: fixed
Class: A
Group: 14

- **Found by** a model, on 0.5.0.
- **How it showed.** A reader that slept for 10 s got 0.4 s of the path, and its producer 9.4 s.
- **Cause.** A reader counted only from its last wait for input, however brief that was.
- **Fix.** It counts for all of its `worked_micros`, also in the floor. Its last wait still says which producer is next.
- **Test.** The story `a_slow_reader_is_charged_with_all_its_work_however_late_it_last_waited`.
