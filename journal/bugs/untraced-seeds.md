# untraced-seeds

Status: open
Part: 2
Summary: 977020061 goes in circles (1 of 50,000 fresh seeds). journal/bugs never traced 741809733, 742803540, 92106214, 311511120, 720072183, 311490020 and 811218162, nor why 5010692 and 201013782 began to pass, nor whether 24 real runs had to end as `over_limit`.

- **Found by** a model.
- **How it showed.** 977020061 goes in circles (1 of 50,000 fresh seeds). journal/bugs never traced 741809733, 742803540,
  92106214, 311511120, 720072183, 311490020 and 811218162, nor why 5010692 and 201013782 began to pass, nor whether 24 real
  runs had to end as `over_limit`.
- **Likely cause.** Not traced.
- **Tried.** Nothing yet.
- **Test.** None yet.
