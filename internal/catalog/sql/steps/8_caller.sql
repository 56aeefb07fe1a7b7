-- The role that called a SECURITY DEFINER function, which that cannot ask for. As an argument, it is checked before the call.
CREATE DOMAIN sluice.caller AS name CHECK (VALUE = current_user);
