# registry-never-gets-login

Status: fixed

- **Found by:** a model, testing images.
- **How it showed:** A registry asks for a login at `/v2/`, where Docker looks first, and answers 403 or 404 to an anonymous
  request for a private manifest. The login is never sent, so an image that 0.3.0 pulled now fails the run, with a message that
  blames the login.
- **Cause:** A challenge was met only if the request itself got 401.
- **Fix:** A session asks `/v2/` first, as Docker does.
- **Test:** `checks/cases/registry-never-gets-login`.
- **Cost:** One more request to a registry that needs no login or token.
