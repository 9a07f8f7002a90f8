# service-image-link-dangles

Status: fixed
Class: A
Group: 4

- **Found by** a model.
- **How it showed.** A service with an image of its own wrote a dump there, and linked to it from the working folder. The kept link
  was saved dangling, with exit 0.
- **Cause.** The check of links knew only what was added to the command's own container.
- **Fix.** It knows the services' too, and their path for the attempt's folder.
- **Test.** `checks/cases/service-image-link-dangles`.
